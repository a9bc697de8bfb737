"""The gradient of the rows that were looked up."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import Keys
from paceline.torch.tables.devices import moved_like
from paceline.torch.tables.intercept import METADATA, name_of, plain, read_only, uncompiled
from paceline.torch.tables.rows import Rows

_NORMS = frozenset({"linalg_vector_norm", "norm"})
_MOVES = frozenset({"cpu", "cuda", "float", "to"})
_MANY_FLOATS = 2**26  # A quarter of what a read or a push may hold.


class Part(NamedTuple):
    table: str
    keys: Keys  # They may repeat.
    values: Tensor  # A row for each.


def parts_to_push(parts: Sequence[tuple[Part, float]]) -> list[tuple[Part, float]]:
    """Each has a factor. The library sums repeats faster, but they count towards its limit."""
    if sum(it.values.numel() for it, _ in parts) <= _MANY_FLOATS:
        return list(parts)
    return [(it, 1.0) for it in _summed(parts, torch.float32).values()]


def _summed(parts: Iterable[tuple[Part, float]], dtype: torch.dtype) -> dict[str, Part]:
    """By table, with the keys in order."""
    by_table: dict[str, list[tuple[Part, float]]] = {}
    for part, factor in parts:
        by_table.setdefault(part.table, []).append((part, factor))
    sums = {}
    for table, own in by_table.items():
        distinct = np.unique(np.concatenate([it.keys for it, _ in own]))
        first = own[0][0].values
        total = first.new_zeros((len(distinct), first.shape[1]), dtype=dtype)
        for part, factor in own:
            places = moved_like(torch.from_numpy(distinct.searchsorted(part.keys)), total)
            total.index_add_(0, places, part.values.to(total), alpha=factor)
        sums[table] = Part(table, distinct, total)
    return sums


class RowGradient(Tensor):
    """A table's `.grad`. It has `ids` and `values`, and can be measured by a norm or cleared.

    It has no memory, so no operation can take the rows of a batch for the whole gradient.
    """

    _rows: Rows
    _parts: list[Part]

    @staticmethod
    def of(weight: Tensor, rows: Rows) -> "RowGradient":
        with plain():
            gradient: RowGradient = Tensor._make_wrapper_subclass(
                RowGradient, weight.shape, dtype=weight.dtype, device=weight.device
            )
        gradient._rows, gradient._parts = rows, rows.gradient
        return gradient

    @property
    def ids(self) -> Any:
        """Those that have a gradient, in order and each once. A collection has them by table."""
        return self._by_table({it.table: torch.from_numpy(it.keys) for it in self._summed()})

    @property
    def values(self) -> Any:
        """A row for each of `ids`."""
        return self._by_table({it.table: it.values for it in self._summed()})

    def is_same(self, other: object) -> bool:
        return isinstance(other, RowGradient) and other._parts is self._parts

    def __repr__(self) -> str:  # type: ignore[override]
        return f"<the gradient of {self._rows}: see its ids and values>"

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs, name = kwargs or {}, name_of(function)
        if name in METADATA:
            with plain():
                return function(*args, **kwargs)
        if args and isinstance(args[0], RowGradient):
            return args[0]._apply(name, function, args[1:], kwargs)
        raise _refusal(name)

    @classmethod
    def __torch_dispatch__(  # type: ignore[override]
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        raise _refusal(function.__name__)

    def _apply(self, name: str, function: Any, args: Sequence[Any], kwargs: Any) -> Any:
        if name in ("data", "detach", "detach_") and all(map(self.is_same, args)):
            return self
        if name == "zero_":
            self._parts.clear()
            return self
        if name in _MOVES:  # As model.to() does, to the device that it is on.
            empty = torch.empty(0, dtype=self.dtype, device=self.device)
            if function(empty, *args, **kwargs) is empty:
                return self
        if name in _NORMS and len(args) <= 1 and kwargs.get("dim") is None:
            order = args[0] if args else kwargs.get("p", kwargs.get("ord"))
            # The rows that are left out are zero, which adds nothing to such a norm.
            if order in (None, "fro") or (not isinstance(order, str) and order >= 0):
                zero = torch.zeros(1, dtype=self.dtype, device=self.device)
                flat = torch.cat([zero, *(it.values.flatten() for it in self._summed())])
                return function(flat, *args, **kwargs)
        raise _refusal(name)

    def _summed(self) -> list[Part]:
        none = [
            Part(table, np.empty(0, np.int64), torch.empty(0, dim, device=self.device))
            for table, dim in self._rows.dims.items()
        ]
        return list(_summed(((it, 1.0) for it in none + self._parts), self.dtype).values())

    def _by_table(self, tensors: dict[str, Tensor]) -> Any:
        copies = {table: read_only(it) for table, it in tensors.items()}
        return copies if self._rows.count is None else copies[self._rows.only]


def _refusal(operation: str) -> InvalidArgument:
    if operation.startswith("_amp_"):
        return InvalidArgument("pass the GradScaler as Optimizer(..., scaler=it)")
    return InvalidArgument(
        f"a table's gradient has ids, values, norm() and zero_(), but not {operation}. For "
        "statistics use grad.values, and to clip, pass Optimizer(..., clip_norm=X) or clip_value=X"
    )
