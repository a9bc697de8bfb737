"""The rows that a table's gradient lacks. They count in PyTorch's means and extremes."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, NoReturn

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import Keys

_MOST_WEIGHTS = 2**24
_EXTREMES = frozenset({"amax", "amin", "aminmax", "max", "min"})
_QUANTILES = frozenset({"nanquantile", "quantile"})
STATISTICS = frozenset(
    {"histc", "mean", "median", "nanmean", "nanmedian", "std", "std_mean", "var", "var_mean"}
    | _EXTREMES
    | _QUANTILES
)
SUMS = frozenset({"count_nonzero", "nansum", "sum"})
GIVING_PLACES = frozenset({"argmax", "argmin", "argwhere", "nonzero", "topk", "where"})


class AbsentRows(NamedTuple):
    """They are all alike, so one stands for them. It is computed only for a statistic."""

    present: int
    missing: int
    row: Callable[[], Tensor] | None  # None if it cannot be known.
    is_guard: bool = False  # A test for finite values, whose count scripts compare with numel().

    def after(self, function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> "AbsentRows":
        """Those of a call's result. Its arguments have AbsentRows in place of their tensors."""

        def value_of(each: Any) -> Any:
            return each.computed().clone() if isinstance(each, AbsentRows) else each

        def row() -> Tensor:
            options = {name: value_of(each) for name, each in kwargs.items() if name != "out"}
            result: Tensor = function(*map(value_of, args), **options)
            return result

        return self._replace(row=row)

    def added_to(self, total: Tensor, sum_of: Callable[[Tensor], Tensor] | None) -> Tensor:
        """A count cannot have them, since it may be compared with a numel() that does not."""
        try:
            row = None if self.is_guard else self.computed()
        except InvalidArgument:
            row = None
        if row is None or not (row.any() and total.isfinite().all()):
            return total
        if sum_of is None or not (row.is_floating_point() and row.frac().any()):
            raise InvalidArgument(
                "a table's .grad holds only the rows that were looked up, and the others would add "
                "to this sum. Use a mean, as in `(grad == 0).float().mean()`, or count the "
                "opposite, as in `parameter.numel() - (grad != 0).sum()`"
            )
        return total + sum_of(row) * self.missing

    def reshaped(self, of_row: Sequence[int] | None) -> "AbsentRows":
        """The script's own shape counts the rows that are there."""
        shape = (-1,) if of_row is None else (1, *of_row)
        return self.after(torch.reshape, (self, shape), {}) if self.row else self

    def computed(self) -> Tensor:
        try:
            return _refuse() if self.row is None else self.row()
        except (RuntimeError, IndexError):
            _refuse()


def spans_rows(verb: str, placed: Any, rest: Sequence[Any], kwargs: Mapping[str, Any]) -> bool:
    """Whether a reduction may go across the rows."""
    if verb in _EXTREMES and any(isinstance(it, Tensor) for it in (*rest, kwargs.get("other"))):
        return False
    if verb == "where":
        return not (rest or kwargs)
    dims = _dims_of(verb, rest, kwargs) or ([-1] if verb == "topk" else [])
    return not (dims and placed.has_rows) or 0 in dims or -placed.dim() in dims


def sum_with_absent(
    function: Any, verb: str, args: Sequence[Any], kwargs: Mapping[str, Any], result: Tensor
) -> Tensor:
    """A sum across the rows of args[0], which is a gradient or a vector of several."""
    summed, *rest = args
    has_plain_dims = summed.dim() == 1 or not _dims_of(verb, rest, kwargs)
    can_add = has_plain_dims or getattr(summed, "has_rows", False)
    can_add &= verb != "count_nonzero" and "out" not in kwargs
    sum_of = (lambda row: function(row, *rest, **kwargs)) if can_add else None
    for each in [summed.absent] if isinstance(summed.absent, AbsentRows) else summed.absent:
        result = each.added_to(result, sum_of)
    return result


def with_absent_rows(
    function: Any, verb: str, args: Sequence[Any], kwargs: Mapping[str, Any], result: Any
) -> Any:
    """A statistic across the rows of args[0], whose `result` has left out the absent ones."""
    placed, *rest = args
    absent: AbsentRows = placed.absent
    if not placed.has_rows and placed.dim() > 1 and _dims_of(verb, rest, kwargs):
        _refuse()
    values, row = placed.detach(), absent.computed()
    if not row.numel():  # A mask has left them out.
        return result
    if row.numel() * absent.present != values.numel():
        _refuse()
    total = absent.present + absent.missing
    if verb == "mean" and "out" not in kwargs:
        return result * (absent.present / total) + function(row, *rest, **kwargs) * (
            absent.missing / total
        )
    is_large = total * row.numel() > _MOST_WEIGHTS
    gives_places = verb in ("max", "min") and bool(_dims_of(verb, rest, kwargs))
    if verb in _EXTREMES and not gives_places:
        whole = torch.cat([values, row] if placed.has_rows else [values.flatten(), row.flatten()])
    elif verb in GIVING_PLACES and is_large and not placed.is_turned and "out" not in kwargs:
        return _places_in_large(function, verb, args, kwargs, row)
    elif is_large or (verb in GIVING_PLACES and placed.is_turned):
        _refuse()
    elif placed.has_rows:
        whole = _spread(values, placed.ids.keys, row, total)
    elif (verb in GIVING_PLACES or gives_places) and values.dim() == 1 and not placed.is_turned:
        rows = values.reshape(absent.present, -1)
        whole = _spread(rows, placed.ids.keys, row.reshape(1, -1), total).flatten()
    elif verb in GIVING_PLACES:
        _refuse()
    else:
        whole = torch.cat([values.flatten(), row.flatten().repeat(absent.missing)])
    return function(whole, *rest, **kwargs)


def with_absent_values(
    function: Any, verb: str, args: Sequence[Any], kwargs: Mapping[str, Any], result: Any
) -> Any:
    """The same for a vector of several gradients. The places in it are not PyTorch's."""
    vector, *rest = args
    values = vector.detach()
    rows = [(it.computed().flatten().to(values), it.missing) for it in vector.absent]
    total = len(values) + sum(len(row) * missing for row, missing in rows)
    if verb == "mean" and "out" not in kwargs:
        shares = (function(row, *rest, **kwargs) * (len(row) * n / total) for row, n in rows)
        return result * (len(values) / total) + sum(shares)
    if verb in _EXTREMES:
        rows = [(row, 1) for row, _ in rows]
    elif total - len(values) > _MOST_WEIGHTS:
        _refuse()
    return function(torch.cat([values, *(row.repeat(n) for row, n in rows)]), *rest, **kwargs)


def _places_in_large(
    function: Any, verb: str, args: Sequence[Any], kwargs: Mapping[str, Any], row: Tensor
) -> Any:
    """They are found among its rows and the first absent ones, as many as the result can have."""
    placed, *rest = args
    values, keys, absent = placed.detach(), placed.ids.keys, placed.absent
    finds_all = verb in ("argwhere", "nonzero", "where")
    count = int(kwargs.get("k", next(iter(rest), 1))) if verb == "topk" else 1
    count = min(count, absent.missing)
    has_too_many = bool(row.any()) if finds_all else count * row.numel() > 4 * _MOST_WEIGHTS
    if has_too_many or not (placed.has_rows or values.dim() == 1):
        _refuse()
    ids = np.union1d(keys, np.setdiff1d(np.arange(len(keys) + count), keys)[:count])
    if not placed.has_rows:
        values, row = values.reshape(absent.present, -1), row.reshape(1, -1)
    some = _spread(values, ids.searchsorted(keys), row, len(ids))
    result = function(some if placed.has_rows else some.flatten(), *rest, **kwargs)
    counts_rows = placed.has_rows and (finds_all or bool(_dims_of(verb, rest, kwargs)))
    width = 1 if counts_rows else row.numel()
    places = result.indices if verb == "topk" else result
    if finds_all:
        places = result[0] if isinstance(result, tuple) else result[:, 0]
    places.copy_(torch.from_numpy(ids).to(places.device)[places // width] * width + places % width)
    return result


def _spread(values: Tensor, places: Keys, row: Tensor, total: int) -> Tensor:
    whole = row.expand(total, *row.shape[1:]).clone()
    whole[torch.from_numpy(places).to(values.device)] = values[: len(places)]
    return whole


def _dims_of(verb: str, rest: Sequence[Any], kwargs: Mapping[str, Any]) -> list[int]:
    in_place = () if verb == "histc" else rest[verb in (*_QUANTILES, "topk") :][:1]
    given = kwargs.get("dim", kwargs.get("axis", next(iter(in_place), None)))
    return [it for it in (given if isinstance(given, Sequence) else [given]) if type(it) is int]


def _refuse() -> NoReturn:
    raise InvalidArgument(
        "a table's .grad holds only the rows that were looked up, and this statistic would count "
        "the others too. Use its norm() or mean(), or `parameter.grad.detach().cpu().numpy()` "
        "for the statistic of those rows alone"
    )
