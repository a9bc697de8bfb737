"""The gradient of the rows that were looked up."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, NoReturn

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import Keys, Packed
from paceline.torch._clipping import Uses, Watched


class Part(NamedTuple):
    """Of a push."""

    ids: Packed  # They may repeat.
    values: Tensor


class RowGradients:
    """Collects what backward passes leave, for the tables of one stand-in."""

    def __init__(self, dims: Mapping[str, int]) -> None:
        self.parts: list[Part] = []
        self.pushed = False
        self.uses = Uses()
        self.before_add: Callable[[], None] | None = None
        self._dims = dims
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
        if self.pushed:
            self.clear()
        if self.before_add is not None:
            self.before_add()
        self.parts.append(Part(ids, _flat(gradients).detach()))
        self._joined, self.uses.measured = None, self.uses.clipped

    def clear(self) -> None:
        self.parts, self._joined, self.pushed = [], None, False
        self.uses.clear()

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
            self.parts = [Part(Packed.of(list(keys), [distinct for distinct, _ in sums]), flat)]
            # Some norms are undefined for no elements.
            self._joined = _Joined.of(flat if len(flat) else flat.new_zeros(1), self)
        return self._joined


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


class _Joined(Watched):
    """A stand-in's `.grad`. It can be scaled and measured, but its places are not ids."""

    _owner: RowGradients

    @staticmethod
    def of(values: Tensor, owner: RowGradients) -> "_Joined":
        joined = values.as_subclass(_Joined)
        joined._owner, joined.uses = owner, owner.uses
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

    def __getitem__(self, *_: Any) -> NoReturn:
        raise InvalidArgument(
            "a table's .grad holds only the rows that were looked up, so it cannot be indexed. To "
            "keep some rows fixed, write `torch.where(fixed[ids, None], rows.detach(), rows)`"
        )

    __setitem__ = __getitem__

    def add_(self, other: Any, **options: Any) -> Tensor:
        return super().add_(_not_whole(other), **options)

    def __add__(self, other: Any) -> Tensor:
        return super().__add__(_not_whole(other))

    __iadd__ = add_


def _not_whole(addend: Any) -> Any:
    if isinstance(addend, Tensor) and addend.dim() > 1:
        raise InvalidArgument(
            "a table's .grad holds only the rows that were looked up, so a whole table cannot be "
            "added to it. Use weight_decay, or a term in the loss. For noise, write "
            "`torch.randn_like(parameter.grad)`"
        )
    return addend
