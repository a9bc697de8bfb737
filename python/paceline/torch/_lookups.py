"""Turns the rows that were read into tensors whose gradients go back to their tables."""

from collections.abc import Callable, Mapping, Sequence
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from paceline._errors import InvalidArgument
from paceline._packed import Packed
from paceline.torch._intercept import refuse_tracing, uncompiled, unintercepted
from paceline.torch._row_gradients import RowGradients
from paceline.torch._transfer import Floats, Kind, arrays_on_host, to_devices


class Weight(nn.Parameter):
    """What a lookup needs of the parameter that stands for its rows."""

    @property
    def row_count(self) -> int | None:
        """None if every id has a row."""
        raise NotImplementedError

    @property
    def row_gradients(self) -> RowGradients:
        raise NotImplementedError

    @property
    def is_remote(self) -> bool:
        raise NotImplementedError


class Lookup(NamedTuple):
    """One call of a module. Repeated ids stay, since the library reads them once and sums them."""

    weight: Weight
    ids: Packed
    padding: int | None = None  # The id that gets no gradient.

    def is_in_range(self) -> bool:
        count, keys = self.weight.row_count, self.ids.keys
        return count is None or not len(keys) or keys.view(np.uint64).max() < count

    def require_in_range(self) -> None:
        if not self.is_in_range():
            raise IndexError(
                f"{self.ids.tables[0]} has {self.weight.row_count} rows, but got ids "
                f"{self.ids.keys.min()} to {self.ids.keys.max()}"
            )


def pack_ids(tables: Sequence[str], ids: Sequence[Tensor]) -> Packed:
    refuse_tracing()
    for dtype in {each.dtype for each in ids}:
        if dtype.is_floating_point or dtype.is_complex or dtype == torch.bool:
            raise InvalidArgument(f"ids must be integers, not {dtype}")
    return Packed.of(tables, arrays_on_host(ids))


def read_rows(
    lookups: Sequence[Lookup], read: Callable[[Packed], Mapping[Any, Floats]]
) -> list[list[Tensor]]:
    """For each lookup, a matrix for each of its tables. It calls `read` once."""
    wanted = Packed.join([each.ids for each in lookups])
    found, used, rows = read(wanted.merged()), dict.fromkeys(wanted.tables, 0), []
    for table, count in zip(wanted.tables, wanted.counts, strict=True):
        start = used[table]
        used[table] = end = start + count
        rows.append(torch.from_numpy(found[table][start:end]))
    kinds: list[Kind] = []
    with unintercepted():
        for weight, ids, _ in lookups:
            kinds += [(weight.device, weight.dtype)] * len(ids.tables)
    moved = iter(to_devices(rows, kinds))
    return tracked(lookups, [list(islice(moved, len(each.ids.tables))) for each in lookups])


def tracked(lookups: Sequence[Lookup], rows: list[list[Tensor]]) -> list[list[Tensor]]:
    if not torch.is_grad_enabled():
        return rows
    with unintercepted():
        return [
            list(_Track.apply(lookup, own, lookup.weight))
            if own and lookup.weight.requires_grad
            else own
            for lookup, own in zip(lookups, rows, strict=True)
        ]


def is_lookup(node: Any) -> bool:
    return node._forward_cls is _Track


class _Track(torch.autograd.Function):
    """Autograd runs it only if the weight's gradient is wanted, and may run it many times."""

    @staticmethod
    def forward(context: Any, lookup: Lookup, rows: list[Tensor], _: Tensor) -> Any:
        context.lookup = lookup
        context.set_materialize_grads(False)  # Rows that the loss did not use are not touched.
        return tuple(rows)

    @staticmethod
    @uncompiled
    def backward(context: Any, *gradients: Tensor | None) -> Any:
        weight, ids, padding = context.lookup
        weight.row_gradients.add(ids, gradients, padding)
        if isinstance(context, torch.autograd.function.FunctionCtx):
            return None, None, None
        with unintercepted():  # Compiled autograd assigns this to .grad, which None would clear.
            return None, None, torch.empty_like(weight)
