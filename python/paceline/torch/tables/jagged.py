"""Ids in a jagged nested tensor, which answers every function before a table is asked."""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from paceline._errors import InvalidArgument


def rows_like(ids: Any, rows: Tensor) -> Tensor:
    """`rows` has one for each of ids.values()."""
    return torch.nested.nested_tensor_from_jagged(
        rows,
        ids.offsets(),
        ids.lengths(),
        ids._ragged_idx,
        ids._maybe_min_seqlen,
        ids._maybe_max_seqlen,
    )


def as_bags(ids: Any, weights: Any) -> tuple[Tensor, Tensor, Tensor | None]:
    """The flat ids, their offsets with the last one, and their weights."""
    if ids.dim() != 2 or ids.lengths() is not None:
        raise InvalidArgument("jagged bags need two dimensions and no gaps: call contiguous()")
    return ids.values(), ids.offsets(), None if weights is None else weights.values()


def has_plain_forward(module: nn.Module) -> bool:
    is_embedding = isinstance(module, nn.Embedding | nn.EmbeddingBag)
    return is_embedding and type(module).forward in (nn.Embedding.forward, nn.EmbeddingBag.forward)


def forward(
    module: Any,
    method: Callable[..., Tensor],
    input: Any,
    offsets: Any = None,
    per_sample_weights: Any = None,
) -> Tensor:
    """Of an nn.Embedding or nn.EmbeddingBag, whose own `method` takes all other ids."""
    is_jagged = isinstance(input, Tensor) and input.is_nested
    if isinstance(module, nn.Embedding):
        return rows_like(input, method(input.values())) if is_jagged else method(input)
    if not is_jagged:
        return method(input, offsets, per_sample_weights)
    flat, offsets, weights = as_bags(input, per_sample_weights)
    return functional.embedding_bag(
        flat,
        module.weight,
        offsets,
        module.max_norm,
        scale_grad_by_freq=module.scale_grad_by_freq,
        mode=module.mode,
        per_sample_weights=weights,
        include_last_offset=True,
        padding_idx=module.padding_idx,
    )
