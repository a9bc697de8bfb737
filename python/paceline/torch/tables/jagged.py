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
    return type(module).forward in (nn.Embedding.forward, nn.EmbeddingBag.forward)


def forward(module: Any, method: Callable[..., Tensor], *args: Any, **kwargs: Any) -> Tensor:
    """Of an nn.Embedding or nn.EmbeddingBag, whose own `method` takes all other ids."""
    given = dict(zip(("input", "offsets", "per_sample_weights"), args, strict=False)) | kwargs
    ids = given.get("input")
    if not (isinstance(ids, Tensor) and ids.is_nested):
        return method(*args, **kwargs)
    if isinstance(module, nn.Embedding):
        return rows_like(ids, method(ids.values()))
    flat, offsets, weights = as_bags(ids, given.get("per_sample_weights"))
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
