"""What nn.Embedding and nn.EmbeddingBag do with a row for each of their ids."""

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from paceline._packed import Keys
from paceline.torch.tables.devices import moved_like
from paceline.torch.tables.distinct import Distinct

Found = Tensor | Distinct  # A tensor has a row for each id.

is_for_onnx = False  # Its exporter makes a loop of embedding_bag, which is a hundred times as slow.


def each_row(found: Found) -> Tensor:
    return found.summed(None) if isinstance(found, Distinct) else found


def shaped(found: Found, ids: Tensor) -> Tensor:
    rows = each_row(found)
    return rows if ids.dim() == 1 else rows.view(*ids.shape, rows.shape[1])


def pooled(
    found: Found,
    ids: Tensor,
    padding: int | None,
    mode: str,
    offsets: Tensor | None,
    weights: Tensor | None,
    include_last_offset: bool,
) -> Tensor:
    """As functional.embedding_bag, whose padding_idx would tie an export to one batch size."""
    is_sum = mode != "max" and padding is None and weights is None
    if isinstance(found, Distinct) and is_sum:
        bounds = _bounds(ids, offsets, include_last_offset)
        if bounds is not None:
            sums = found.summed(bounds)
            return sums if mode == "sum" else sums / bounds.diff().clamp(min=1).to(sums)[:, None]
    rows = each_row(found)

    def pool(rows: Tensor, mode: str) -> Tensor:
        is_plain = offsets is None and weights is None and mode in ("sum", "mean")
        if is_plain and ids.dim() == 2 and ids.shape[1]:  # Several times as fast.
            if ids.shape[1] == 1:
                return rows
            return shaped(rows, ids).sum(1) if mode == "sum" else shaped(rows, ids).mean(1)
        if is_for_onnx:
            rows = rows if weights is None else rows * weights.reshape(-1, 1)
            if offsets is None:
                return _scattered(rows, torch.arange(ids.shape[0]) * ids.shape[1], mode)
            return _scattered(rows, offsets.long(), mode)[: -1 if include_last_offset else None]
        return functional.embedding_bag(
            torch.arange(rows.shape[0], device=rows.device).view(ids.shape),
            rows,
            offsets,
            mode=mode,
            per_sample_weights=weights,
            include_last_offset=include_last_offset and offsets is not None,
        )

    if padding is None:
        return pool(rows, mode)
    kept = moved_like((ids.long() != padding).reshape(-1, 1), rows)
    if mode == "max":
        highest = pool(rows.where(kept, -torch.inf), mode)
        return highest.where(highest != -torch.inf, 0)
    if mode == "mean" and weights is None:
        return pool(rows * kept, "sum") / pool(kept.to(rows.dtype), "sum").clamp(min=1)
    return pool(rows * kept, mode)


def _scattered(rows: Tensor, offsets: Tensor, mode: str) -> Tensor:
    """Bags count from 1 here, so that rows before the first one go nowhere."""
    count = rows.shape[0]
    starts = offsets.new_zeros(count + 1).scatter_add(0, offsets, torch.ones_like(offsets))
    bags = starts.cumsum(0)[:count, None].expand_as(rows)
    sizes = (torch.cat([offsets, offsets.new_full([1], count)])[1:] - offsets)[:, None]
    zeros = rows.new_zeros(offsets.shape[0] + 1, rows.shape[1])
    if mode == "max":
        return (zeros - torch.inf).scatter_reduce(0, bags, rows, "amax")[1:].where(sizes > 0, 0)
    sums = zeros.scatter_add(0, bags, rows)[1:]
    return sums if mode == "sum" else sums / sizes.clamp(min=1).to(rows.dtype)


def _bounds(ids: Tensor, offsets: Tensor | None, has_last: bool) -> Tensor | None:
    """Where the bags begin, and the last one ends. None for forms that PyTorch must judge."""
    if offsets is None:
        return torch.arange(len(ids) + 1, device="cpu") * ids.shape[1] if ids.dim() == 2 else None
    if ids.dim() != 1 or offsets.dim() != 1 or offsets.is_floating_point() or not len(offsets):
        return None
    bounds = offsets.cpu() if has_last else functional.pad(offsets.cpu(), (0, 1), value=len(ids))
    is_whole = bounds[0] == 0 and bounds[-1] == len(ids)
    return bounds if is_whole and bounds.diff().min() >= 0 else None


def with_gradient_by_frequency(rows: Tensor, keys: Keys) -> Tensor:
    """For scale_grad_by_freq."""
    _, places, counts = np.unique(keys, return_inverse=True, return_counts=True)
    share = moved_like(torch.from_numpy(1 / counts[places, None]).to(rows.dtype), rows)
    return rows.detach() + (rows - rows.detach()) * share
