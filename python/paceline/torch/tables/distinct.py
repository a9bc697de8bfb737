"""The rows of many ids, each of them once. Only those are read, moved to a device and pushed."""

import ctypes
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import functional

from paceline import _native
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
