"""What nn.Embedding and nn.EmbeddingBag do with a row for each of their ids."""

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from paceline.torch._lookups import Lookup


def shaped(rows: Tensor, ids: Tensor) -> Tensor:
    return rows if ids.dim() == 1 else rows.view(*ids.shape, rows.shape[1])


def pooled(
    rows: Tensor,
    lookup: Lookup,
    ids: Tensor,
    mode: str,
    offsets: Tensor | None,
    weights: Tensor | None,
    include_last_offset: bool,
) -> Tensor:
    """As functional.embedding_bag."""
    is_plain = offsets is None and weights is None and lookup.padding is None
    if is_plain and mode in ("sum", "mean") and ids.dim() == 2 and ids.shape[1]:
        # Several times as fast, above all in the backward pass.
        if ids.shape[1] == 1:
            return rows
        return shaped(rows, ids).sum(1) if mode == "sum" else shaped(rows, ids).mean(1)
    places, padding = np.arange(len(rows)), None
    if lookup.padding is not None and len(padded := np.flatnonzero(lookup.keys == lookup.padding)):
        places[padded] = padding = int(padded[0])
    return functional.embedding_bag(
        torch.from_numpy(places).view(ids.shape).to(rows.device),
        rows,
        offsets,
        mode=mode,
        per_sample_weights=weights,
        include_last_offset=include_last_offset and offsets is not None,
        padding_idx=padding,
    )


def with_gradient_by_frequency(rows: Tensor, lookup: Lookup) -> Tensor:
    """For scale_grad_by_freq."""
    _, places, counts = np.unique(lookup.keys, return_inverse=True, return_counts=True)
    share = torch.from_numpy(1 / counts[places, None]).to(rows)
    return rows.detach() + (rows - rows.detach()) * share
