"""The gradient of the rows that were looked up."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, NoReturn

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import Keys, Packed
from paceline.torch._clipping import Uses, Watched
from paceline.torch._intercept import name_of, uncompiled, unintercepted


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
        self.uses.end_loans()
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


def _flat(rows: Sequence[Tensor]) -> Tensor:
    if len(rows) > 1 and len({each.shape[1:] for each in rows}) > 1:
        rows = [each.reshape(-1) for each in rows]
    return torch.cat(list(rows)).reshape(-1)


def _without(padding: int | None, keys: Keys, rows: Tensor) -> tuple[Keys, Tensor]:
    if padding is None:
        return keys, rows
    kept = np.flatnonzero(keys != padding)
    matrix = rows.reshape(len(keys), rows.shape[-1])
    return keys[kept], matrix.index_select(0, torch.from_numpy(kept).to(rows.device))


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

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        with unintercepted():
            sizes = {it.shape for it in args if isinstance(it, Tensor) and it.numel() != 1}
        if len(sizes) > 1 and name_of(function) not in ("to", "type_as"):
            raise InvalidArgument(
                "a table's .grad holds only the rows that were looked up, so it does not fit a "
                "whole table. To train the table, step the paceline.torch.Optimizer and no other. "
                "For a penalty, use weight_decay or a term in the loss. For noise, write "
                "`torch.randn_like(parameter.grad)`. Perturb the rows that you look up"
            )
        return super().__torch_function__(function, types, args, kwargs)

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
