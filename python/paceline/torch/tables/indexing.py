"""The ways to index a table that are lookups.

They give a copy in PyTorch. One id or a slice gives a view, and a write to that would be lost here.
A strict torch.export traces this code, and in older releases takes no union of types.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeGuard

import numpy as np
import torch
from torch import Tensor


def indexed(
    method: str,
    args: Sequence[Any],
    kwargs: Mapping[str, Any],
    count: int,
    look_up: Callable[[Tensor], Tensor],
) -> Any:
    """The result of that method of a table with `count` rows, or NotImplemented."""
    if method == "index_select":
        dim = args[0] if args else kwargs.get("dim")
        ids = args[1] if len(args) > 1 else kwargs.get("index")
        if len(args) + len(kwargs) == 2 and dim in (0, -2) and _are_ids(ids) and ids.dim() < 2:
            return look_up(ids.reshape(-1))
    elif method == "__getitem__":
        first, *columns = args[0] if isinstance(args[0], tuple) and args[0] else [args[0]]
        if isinstance(first, (list, np.ndarray)):
            first = _as_ids(first)
        are_columns = len(columns) < 2 and all(
            it is ... or (isinstance(it, (slice, int)) and not isinstance(it, bool))
            for it in columns
        )
        if _are_ids(first) and first.dim() and are_columns:
            rows = look_up(first.long() + count * (first < 0))
            return rows[..., columns[0]] if columns and columns[0] is not ... else rows
    return NotImplemented


def _are_ids(index: Any) -> TypeGuard[Tensor]:
    return isinstance(index, Tensor) and index.dtype in (torch.int32, torch.int64)


def _as_ids(index: Any) -> Tensor | None:
    """PyTorch takes a list that holds sequences for a tuple, with an index for each dimension."""
    is_flat = not isinstance(index, list) or all(isinstance(it, (int, np.integer)) for it in index)
    return torch.tensor(index, device="cpu") if is_flat and np.size(index) else None
