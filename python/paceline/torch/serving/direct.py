"""A short way from a follower's embedding to its rows.

The usual one, through the table's __torch_function__, allows for gradients, devices and compilers.
For a request of one row, that costs ten times as much as reading the row.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

import paceline
from paceline.torch.model.link import Link
from paceline.torch.tables.intercept import is_tracing
from paceline.torch.tables.pooling import pooled
from paceline.torch.tables.rows import Rows
from paceline.torch.tables.table import Table, table_of

_AS_STORED = torch.device("cpu"), torch.float32
_ID_TYPES = torch.int64, torch.int32


def read_directly(model: nn.Module, link: Link, in_use: Callable[[], paceline.Model]) -> None:
    """`in_use` gives the version of the call that is under way."""
    for module in model.modules():
        table = table_of(module)
        if table is None or not table.rows.is_remote or "forward" in vars(module):
            continue
        if type(module) is nn.Embedding:
            link.wrap(module, "forward", _Direct(table.rows, in_use).embed)
        elif type(module) is nn.EmbeddingBag:
            link.wrap(module, "forward", _Direct(table.rows, in_use).embed_bags)


class _Direct:
    def __init__(self, rows: Rows, in_use: Callable[[], paceline.Model]) -> None:
        self._rows, self._in_use = rows, in_use
        self._table, self._count = rows.only, np.uint64(rows.shape[0])

    def embed(self, module: Any, usual: Any, input: Tensor) -> Any:
        found = self._read(module, input)
        return usual(input) if found is None else found

    def embed_bags(
        self,
        module: Any,
        usual: Any,
        input: Tensor,
        offsets: Any = None,
        per_sample_weights: Any = None,
    ) -> Any:
        if (found := self._read(module, input)) is None:
            return usual(input, offsets, per_sample_weights)
        bags = offsets, per_sample_weights, module.include_last_offset
        return pooled(found, input, module.padding_idx, module.mode, *bags)

    def _read(self, module: Any, ids: Tensor) -> Tensor | None:
        """None if it takes the usual way, which also names whatever is wrong."""
        if is_tracing() or torch.is_grad_enabled() or module.max_norm is not None:
            return None
        if type(ids) is not Tensor or not ids.is_cpu or ids.dtype not in _ID_TYPES:
            return None
        weight = module._parameters.get("weight")
        if type(weight) is not Table or weight.rows is not self._rows or weight.kind != _AS_STORED:
            return None
        keys = np.asarray(ids.numpy(), np.int64, order="C").view(np.uint64)
        if keys.max(initial=0) >= self._count:
            return None
        return torch.from_numpy(self._in_use()._rows(self._table, keys))
