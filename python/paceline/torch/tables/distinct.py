"""The rows of many ids, each of them once. Only those are read, moved to a device and pushed."""

import ctypes
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from paceline import _native
from paceline._packed import Keys
from paceline._repeats import by_hashing
from paceline.torch.tables.devices import arrays_on_host, joined_on
from paceline.torch.tables.intercept import uncompiled


class Distinct(NamedTuple):
    rows: Tensor
    places: Tensor  # Of each id's row, as int32.

    @property
    def requires_grad(self) -> bool:
        return self.rows.requires_grad

    def detach(self) -> "Distinct":
        return Distinct(self.rows.detach(), self.places)

    @uncompiled
    def summed(self, bounds: Tensor | None) -> Tensor:
        """For the ids between each two of the `bounds`, or else for each id."""
        is_plain = self.rows.is_cpu and self.rows.dtype == torch.float32
        is_ours = is_plain and self.requires_grad and torch.is_grad_enabled()
        return (_Summed.apply if is_ours else _summed)(*self, bounds)


def by_sorting(
    device: torch.device, shards: int, tables: Sequence[tuple[str, Keys]]
) -> list[tuple[Keys, Tensor]]:
    """As by_hashing, but the host sees only distinct keys. Ids fill 64 bits, so it sorts twice."""
    names, keys = zip(*tables, strict=True)
    sizes = [len(it) for it in keys]
    ids, ranks = torch.unique(joined_on(device, keys), return_inverse=True)
    firsts = torch.arange(len(sizes) + 1, device=device) * len(ids)
    ranks += firsts[:-1].repeat_interleave(firsts.new_tensor(sizes), output_size=len(ranks))
    pairs, places = ranks.unique(return_inverse=True)
    distinct, starts = arrays_on_host([ids[pairs % len(ids)], torch.searchsorted(pairs, firsts)])
    each = zip(names, np.split(distinct, starts[1:-1]), strict=True)
    ordered, moves = zip(*by_hashing(shards, list(each)), strict=True)
    return list(zip(ordered, joined_on(device, moves)[places].split_with_sizes(sizes), strict=True))


def _summed(rows: Tensor, places: Tensor, bounds: Tensor | None) -> Tensor:
    if bounds is None:
        return rows.index_select(0, places)
    bounds = bounds.to(places)
    return functional.embedding_bag(places, rows, bounds, mode="sum", include_last_offset=True)


class _Summed(torch.autograd.Function):
    """On a CPU, PyTorch's backward sorts the ids, and takes ten times as long."""

    @staticmethod
    def forward(context: Any, rows: Tensor, places: Tensor, bounds: Tensor | None) -> Tensor:
        ends = None if bounds is None else bounds[1:].to("cpu", torch.int64, copy=True).contiguous()
        context.bags = rows.shape, places, ends
        return _summed(rows.detach(), places, bounds)

    @staticmethod
    @uncompiled
    def backward(context: Any, gradient: Tensor) -> Any:
        (count, dim), places, ends = context.bags
        rows = (gradient if gradient.stride(1) == 1 else gradient.contiguous()).resolve_neg()
        bags = _native.Bags(places.data_ptr(), len(places), None, len(rows))
        if ends is not None:
            bags.ends = ends.data_ptr()
        sums = rows.new_empty(count, dim)
        given = rows.data_ptr(), rows.stride(0), dim
        _native.call("sum_bags", ctypes.byref(bags), *given, sums.data_ptr(), count)
        return sums, None, None
