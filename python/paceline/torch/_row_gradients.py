"""The gradient of the rows that were looked up."""

from collections import defaultdict
from functools import partial
from typing import Any, NoReturn

import torch
from torch import Tensor

from paceline._errors import InvalidArgument


class RowGradients:
    """Collects what backward passes leave, for the tables of one stand-in."""

    def __init__(self) -> None:
        self._parts: dict[str, list[tuple[Tensor, Tensor]]] = defaultdict(list)
        self._joined: Tensor | None = None
        self.pushed = False

    def __bool__(self) -> bool:
        return bool(self._parts)

    def track(self, table: str, ids: Tensor, rows: Tensor, padding: int | None = None) -> Tensor:
        """Makes `rows` a leaf whose gradient comes here, but for the row at `padding`."""
        rows.requires_grad_().register_post_accumulate_grad_hook(  # type: ignore[no-untyped-call]
            partial(self._add, table, ids, padding)
        )
        return rows

    def clear(self) -> None:
        self._parts.clear()
        self._joined, self.pushed = None, False

    def by_table(self) -> dict[str, tuple[Tensor, Tensor]]:
        """Distinct ids, so that a norm is PyTorch's, and their gradients."""
        for parts in self._parts.values():
            if len(parts) > 1:
                ids, places = torch.cat([ids for ids, _ in parts]).unique(return_inverse=True)
                rows = torch.cat([rows for _, rows in parts])
                total = rows.new_zeros(len(ids), rows.shape[1])
                parts[:] = [(ids, total.index_add_(0, places.to(rows.device), rows))]
        return {table: parts[0] for table, parts in self._parts.items()}

    def joined(self) -> Tensor | None:
        """All in one tensor, which is what a clip or a GradScaler changes in place."""
        if self._joined is None and self._parts:
            tables = self.by_table()
            flat = torch.cat([rows.reshape(-1) for _, rows in tables.values()])
            views = flat.split([rows.numel() for _, rows in tables.values()])
            for (table, (ids, rows)), view in zip(tables.items(), views, strict=True):
                self._parts[table] = [(ids, view.view(rows.shape))]
            # Some norms are undefined for no elements.
            self._joined = _Joined.of(flat if len(flat) else flat.new_zeros(1), self)
        return self._joined

    def _add(self, table: str, ids: Tensor, padding: int | None, leaf: Tensor) -> None:
        rows, leaf.grad = leaf.grad, None
        assert rows is not None
        if padding is not None:
            ids, rows = (torch.cat([each[:padding], each[padding + 1 :]]) for each in (ids, rows))
        if self.pushed:
            self.clear()
        self._parts[table].append((ids, rows))
        self._joined = None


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
