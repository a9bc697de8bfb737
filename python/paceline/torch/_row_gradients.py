"""The gradient of the rows that were looked up."""

from typing import Any, NoReturn

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch._lookups import Keys


class RowGradients:
    """Collects what backward passes leave, for the tables of one stand-in."""

    def __init__(self) -> None:
        self._parts: dict[str, list[tuple[Keys, Tensor]]] = {}
        self._joined: Tensor | None = None
        self._additions = 0
        self.pushed = False

    def __bool__(self) -> bool:
        return bool(self._parts)

    @property
    def stamp(self) -> tuple[int, int]:
        """Changes when the gradient does."""
        return self._additions, 0 if self._joined is None else self._joined._version

    def add(self, table: str, keys: Keys, rows: Tensor, padding: int | None) -> None:
        rows = rows.detach()
        if padding is None:  # Autograd may hand the same memory to a parameter's .grad.
            rows = rows.clone(memory_format=torch.contiguous_format)
        else:
            kept = np.flatnonzero(keys != padding)
            keys, rows = keys[kept], rows.index_select(0, torch.from_numpy(kept).to(rows.device))
        if self.pushed:
            self.clear()
        self._parts.setdefault(table, []).append((keys, rows))
        self._joined = None
        self._additions += 1

    def clear(self) -> None:
        self._parts.clear()
        self._joined, self.pushed = None, False

    def scale(self, factor: float) -> None:
        for _, rows in self.by_table().values():
            rows.mul_(factor)

    def by_table(self) -> dict[str, tuple[Keys, Tensor]]:
        """Keys may repeat."""
        for parts in self._parts.values():
            if len(parts) > 1:
                keys, rows = zip(*parts, strict=True)
                parts[:] = [(np.concatenate(keys), torch.cat(rows))]
        return {table: parts[0] for table, parts in self._parts.items()}

    def joined(self) -> Tensor | None:
        """All in one tensor, which is what a clip or a GradScaler changes in place."""
        if self._joined is None and self._parts:
            tables = {table: _summed(*part) for table, part in self.by_table().items()}
            flat = torch.cat([rows.view(-1) for _, rows in tables.values()])
            views = flat.split_with_sizes([rows.numel() for _, rows in tables.values()])
            for (table, (keys, rows)), view in zip(tables.items(), views, strict=True):
                self._parts[table] = [(keys, view.view(rows.shape))]
            # Some norms are undefined for no elements.
            self._joined = _Joined.of(flat if len(flat) else flat.new_zeros(1), self)
        return self._joined


def _summed(keys: Keys, rows: Tensor) -> tuple[Keys, Tensor]:
    """A row for each distinct key, so that a norm is PyTorch's."""
    distinct, places = torch.unique(torch.from_numpy(keys), return_inverse=True)
    total = rows.new_zeros(len(distinct), rows.shape[1])
    return distinct.numpy(), total.index_add_(0, places.to(rows.device), rows)


class _Joined(Tensor):
    """A stand-in's `.grad`. It can be scaled and measured, but its places are not ids."""

    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]
    _owner: RowGradients

    @staticmethod
    def of(values: Tensor, owner: RowGradients) -> "_Joined":
        joined = values.as_subclass(_Joined)
        joined._owner = owner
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
