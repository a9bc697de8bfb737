"""Tensors with a row for each id that was looked up, where PyTorch's have one for every id.

Whatever treats each row by itself gives PyTorch's result. Whatever goes by a row's place does not,
and is refused. A statistic across the rows counts the others too.
"""

from contextlib import suppress
from typing import Any, NoReturn

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import Packed
from paceline.torch._absent_rows import (
    GIVING_PLACES,
    STATISTICS,
    SUMS,
    AbsentRows,
    spans_rows,
    sum_with_absent,
    with_absent_rows,
)
from paceline.torch._clipping import UNSCALING, Uses, Watched, is_in_place, verb_of
from paceline.torch._concatenated import JOINING, Concatenated
from paceline.torch._intercept import (
    SHAPE_QUERIES,
    is_metadata,
    name_of,
    uncompiled,
    unintercepted,
)

_BY_PLACE = frozenset(
    {"as_strided", "chunk", "diagonal", "fill_diagonal", "flip", "gather", "iter", "narrow", "put"}
    | {"roll", "select", "split", "take", "tensor_split", "tril", "triu", "unbind", "unfold"}
)
_TURNING = frozenset({"T", "mT", "movedim", "permute", "swapaxes", "swapdims", "t", "transpose"})
_RESHAPING = frozenset({"reshape", "reshape_as", "view", "view_as"})
_FINITE_TESTS = frozenset({"isfinite", "isinf", "isnan"})
_OF_SPARSE = frozenset({"coalesce", "indices", "is_coalesced", "values"})
_ACROSS_ROWS = STATISTICS | SUMS | GIVING_PLACES
_ALL = slice(None)


class Placed(Watched):
    """A table's gradient, or what was made from it row by row."""

    ids: Packed
    has_rows: bool  # It is a matrix of them, and not flat or turned.
    is_turned = False
    absent: AbsentRows | None = None  # None if it has every row, or its table has no last one.

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        name = name_of(function)
        is_known = all(issubclass(each, Watched) or each is Tensor for each in types)
        if not is_known or is_metadata(name) or name in SHAPE_QUERIES:
            return super().__torch_function__(function, types, args, kwargs)
        options = dict(kwargs or {})
        out, verb = options.pop("out", None), verb_of(name)
        calls = _calls([*args, *options.values()], "foreach" in name)
        with unintercepted():
            sources = [_source(verb, it, is_in_place(function), out) for it in calls]
        result = super().__torch_function__(function, types, args, kwargs)
        with unintercepted():
            if "foreach" not in name and _is_across_rows(verb, args, options):
                if args[0].absent is None:
                    return result
                complete = sum_with_absent if verb in SUMS else with_absent_rows
                return complete(function, verb, args, kwargs or {}, result)
            if verb in JOINING and args and out is None:
                Concatenated.mark(result, _absent_in(args[0]))
            is_many = isinstance(result, tuple | list)
            if "foreach" in name:
                results = args[0] if is_in_place(function) else result if is_many else [result]
            else:
                results = [args[0]] if verb == "setitem" else result if is_many else [result]
                sources *= len(results)
            for index, (source, each) in enumerate(zip(sources, results, strict=False)):
                if source is None or verb == UNSCALING:
                    continue
                absent = _absent_after(function, args, options, index, source)
                if type(each) in (Tensor, Watched):
                    _place(each, source, source.has_rows and verb not in _TURNING)
                if isinstance(each, Placed):
                    each.is_turned = source.is_turned or verb in _TURNING
                if absent and isinstance(each, Placed):
                    if verb in _RESHAPING and each.dtype == source.dtype and source.absent:
                        absent = source.absent.reshaped(each.shape[1:] if each.has_rows else None)
                    if (
                        absent.row or type(each) is Placed
                    ):  # Else those of a .grad stay as they are.
                        each.absent = absent
        return result


def _is_across_rows(verb: str, args: Any, options: dict[str, Any]) -> bool:
    reduces = verb in _ACROSS_ROWS and args and isinstance(args[0], Placed)
    return bool(reduces) and spans_rows(verb, args[0], args[1:], options)


def _absent_in(pieces: Any) -> list[AbsentRows]:
    """Those that are known, and that no mask has left out."""
    found = []
    for absent in (each.absent for each in pieces if isinstance(each, Placed)):
        with suppress(InvalidArgument):
            if absent and (row := absent.computed()).numel():
                found.append(absent._replace(row=row.clone))
    return found


def _absent_after(
    function: Any, args: Any, options: dict[str, Any], index: int, source: Placed
) -> AbsentRows | None:
    """Those of the call's result of that index."""
    name = name_of(function)
    is_list = ["foreach" in name and isinstance(each, tuple | list) for each in args]

    def stand_in(each: Any) -> Any:
        return each.absent if isinstance(each, Placed) else each

    def call(*values: Any, **named: Any) -> Any:
        given = [[each] if listed else each for each, listed in zip(values, is_list, strict=True)]
        result = function(*given, **named)
        if is_in_place(function):
            return values[0]
        return result[0 if any(is_list) else index] if isinstance(result, tuple | list) else result

    if source.absent is None:
        return None
    own = [stand_in(it[index] if listed else it) for it, listed in zip(args, is_list, strict=True)]
    is_known = all(each.row for each in own if isinstance(each, AbsentRows))
    if name.startswith("rand") or not is_known:
        return source.absent._replace(row=None)
    absent = source.absent._replace(is_guard=source.absent.is_guard or name in _FINITE_TESTS)
    return absent.after(call, own, {key: stand_in(each) for key, each in options.items()})


def _calls(arguments: list[Any], is_foreach: bool) -> list[list[Any]]:
    """A foreach function makes one for each member of its lists."""
    if not is_foreach:
        return [arguments]
    return [
        [each[index] if isinstance(each, tuple | list) else each for each in arguments]
        for index in range(len(arguments[0]))
    ]


def _source(verb: str, arguments: list[Any], is_in_place: bool, out: Any) -> Placed | None:
    """The argument whose rows the result may have."""
    placed = [each for each in (*arguments, out) if isinstance(each, Placed)]
    if not placed:
        return None
    source = placed[0]
    if verb in _OF_SPARSE and source.layout == torch.strided:
        raise InvalidArgument(
            f"a table's .grad is not a sparse tensor, and has no {verb}(). It is a matrix of only "
            "the rows that were looked up, in order of id, as `grad.coalesce().values()` is in "
            "PyTorch. Use it as it is, or keep that call under `if grad.is_sparse:`"
        )
    if verb in _BY_PLACE or verb.startswith(("index_", "scatter", "masked_scatter")):
        _refuse_place()
    if verb in ("getitem", "setitem") and not _keeps_rows(source, arguments[1]):
        _refuse_place()
    if not all(_are_same(each.ids, source.ids) for each in placed):
        raise InvalidArgument(
            "a table's .grad holds only the rows that were looked up, and these two are of other "
            "rows. Let backward() add them up, and weigh the losses instead of their gradients"
        )
    tensors = [each for each in arguments if isinstance(each, Tensor)]
    if verb in ("to", "type_as") or all(_fits(each, source) for each in tensors):
        return source
    if isinstance(arguments[0] if is_in_place else out, Placed):
        raise InvalidArgument(
            "a table's .grad holds only the rows that were looked up, so it cannot be changed by "
            "a tensor of other rows. Use weight_decay, a term in the loss, or a hook on the rows "
            "that you look up. For noise, write `torch.randn_like(parameter.grad)`"
        )
    return None


def _keeps_rows(source: Placed, index: Any) -> bool:
    """As a mask that was made from it does, or a choice of columns."""
    if isinstance(index, tuple) and index and source.has_rows:
        return index[0] is Ellipsis or (isinstance(index[0], slice) and index[0] == _ALL)
    return isinstance(index, Placed) or index is Ellipsis


def _fits(operand: Tensor, source: Placed) -> bool:
    """Whether it is of the same rows, or the same for all."""
    if isinstance(operand, Placed) or operand.numel() == 1:
        return True
    is_matrix = source.has_rows and source.dim() > 1
    return is_matrix and operand.numel() == operand.shape[-1] == source.shape[-1]


def _are_same(one: Packed, other: Packed) -> bool:
    return one is other or (one.counts == other.counts and np.array_equal(one.keys, other.keys))


def _place(result: Any, source: Placed, may_have_rows: bool) -> None:
    has_rows = may_have_rows and result.dim() > 0 and len(result) == len(source)
    if not has_rows and (result.dim() == 0 or result.numel() != source.numel()):
        return
    if not isinstance(result, Watched):
        result.uses = Uses()
    result.__class__, result.ids, result.has_rows = Placed, source.ids, has_rows


def _refuse_place() -> NoReturn:
    raise InvalidArgument(
        "a table's .grad holds only the rows that were looked up, so it cannot be indexed. To "
        "keep some rows fixed, write `torch.where(fixed[ids, None], rows.detach(), rows)`"
    )
