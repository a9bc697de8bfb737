"""The gradient of the rows that were looked up."""

import weakref
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from paceline._packed import Keys, Packed
from paceline.torch._absent_rows import AbsentRows
from paceline.torch._clipping import Uses
from paceline.torch._placed import Placed


class Part(NamedTuple):
    """Of a push."""

    ids: Packed  # They may repeat.
    values: Tensor


class RowGradients:
    """Collects what backward passes leave, for the tables of one stand-in."""

    def __init__(self, dims: Mapping[str, int], count: int | None) -> None:
        self.parts: list[Part] = []
        self.pushed = False
        self.is_uncleared = False  # By the script, since a push whose rows are gone from here.
        self.uses = Uses()
        self.before_add: Callable[[], None] | None = None
        self._dims, self.count = dims, count
        self._joined: Tensor | None = None

    def __bool__(self) -> bool:
        return bool(self.parts)

    def add(self, ids: Packed, gradients: Sequence[Any], padding: int | None) -> None:
        """Copies them, since autograd may hand the same memory to a parameter's .grad."""
        if padding is not None or any(each is None for each in gradients):
            used = [
                (table, *_without(padding, keys, rows))
                for table, keys, rows in zip(ids.tables, ids.split(), gradients, strict=True)
                if rows is not None
            ]
            if not used:
                return
            tables, keys, gradients = zip(*used, strict=True)
            ids = Packed.of(tables, keys)
        self.clear_pushed(expects_clearing=True)
        self.is_uncleared = self.is_uncleared and not self._was_zeroed()
        self.uses.end_loan()
        if self.before_add is not None:
            self.before_add()
        self.parts.append(Part(ids, _flat(gradients).detach()))
        self._joined, self.uses.measured = None, self.uses.clipped

    def clear(self) -> None:
        self.parts, self._joined, self.pushed = [], None, False
        self.is_uncleared = False
        self.uses.clear()

    def clear_pushed(self, expects_clearing: bool) -> None:
        if self.pushed:
            parts = self.parts if expects_clearing else []
            self.clear()
            if uncleared := next((it for it in parts if it.values.any()), None):
                # Most ways of clearing do nothing unless .grad is a tensor.
                with torch.inference_mode(False):
                    zeros = uncleared.values.new_zeros(1, max(self._dims.values()))
                    self._joined, self.is_uncleared = _Joined.of(zeros, Packed(), self), True

    def joined(self) -> Tensor | None:
        """In one tensor, which a clip or a GradScaler changes in place. Its norm is PyTorch's."""
        if self._joined is None and self.parts:
            keys = Packed.join([part.ids for part in self.parts]).by_table()
            rows: dict[str, list[Tensor]] = {table: [] for table in keys}
            for ids, values in self.parts:
                dims = [self._dims[table] for table in ids.tables]
                pieces = values.split_with_sizes(np.multiply(ids.counts, dims).tolist())
                for table, dim, piece in zip(ids.tables, dims, pieces, strict=True):
                    rows[table].append(piece.view(-1, dim))
            sums = [_summed(keys[table], torch.cat(rows[table])) for table in keys]
            flat = _flat([total for _, total in sums])
            ids = Packed.of(list(keys), [distinct for distinct, _ in sums])
            self.parts = [Part(ids, flat)]
            width, *others = set(self._dims.values())
            # Some norms are undefined for no elements.
            values = flat if len(flat) else flat.new_zeros(width)
            self._joined = _Joined.of(values if others else values.view(-1, width), ids, self)
        return self._joined

    def _was_zeroed(self) -> bool:
        """In place, as by mul_(0)."""
        is_changed = self._joined is not None and self._joined._version > 0
        return is_changed and not any(part.values.any() for part in self.parts)


def _flat(matrices: Sequence[Tensor]) -> Tensor:
    if len(matrices) > 1 and len({each.shape[1] for each in matrices}) > 1:
        matrices = [each.reshape(-1) for each in matrices]
    return torch.cat(list(matrices)).reshape(-1)


def _without(padding: int | None, keys: Keys, rows: Tensor) -> tuple[Keys, Tensor]:
    if padding is None:
        return keys, rows
    kept = np.flatnonzero(keys != padding)
    return keys[kept], rows.index_select(0, torch.from_numpy(kept).to(rows.device))


def _summed(keys: Keys, rows: Tensor) -> tuple[Keys, Tensor]:
    distinct, places = torch.unique(torch.from_numpy(keys), return_inverse=True)
    total = rows.new_zeros(len(distinct), rows.shape[1])
    return distinct.numpy(), total.index_add_(0, places.to(rows.device), rows)


class _Joined(Placed):
    """A stand-in's `.grad`."""

    _owner: RowGradients

    @staticmethod
    def of(values: Tensor, ids: Packed, owner: RowGradients) -> "_Joined":
        joined = values.as_subclass(_Joined)
        joined._owner, joined.uses, joined.ids = owner, owner.uses, ids
        joined.has_rows, owner.uses.gradient = values.dim() == 2, weakref.ref(joined)
        if owner.count is not None and owner.count > len(values):
            zeros = partial(values.new_zeros, 1, values.shape[1])
            joined.absent = AbsentRows(len(values), owner.count - len(values), zeros)
        return joined

    @property
    def data(self) -> Tensor:
        return self

    @data.setter
    def data(self, values: Tensor) -> None:
        self.copy_(values)

    def zero_(self) -> Tensor:
        """As for a sparse gradient, no row is left to count as touched."""
        self._owner.clear()
        return super().zero_()
