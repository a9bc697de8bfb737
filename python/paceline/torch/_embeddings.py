"""Embedding tables that live on the servers, over raw 64-bit ids."""

from collections.abc import Callable, Mapping
from typing import Any, Literal

import torch
from torch import Tensor, nn
from torch.nn import functional

from paceline._errors import Error, InvalidArgument
from paceline._options import Initializer, Normal, Optimizer

# Takes distinct ids for each table, and gives their rows.
Fetch = Callable[[dict[str, Tensor]], dict[str, Tensor]]
Bags = Tensor | tuple[Tensor, Tensor] | tuple[Tensor, Tensor | None, Tensor]


class Collection(nn.Module):
    """Named tables whose rows are on the servers. paceline.torch.Optimizer connects them.

    The empty parameter `weight` stands for the rows, so that they can be frozen, cast, and put in a
    parameter group like any other weights.
    """

    def __init__(
        self,
        dims: Mapping[str, int],
        *,
        init: Initializer | None = None,
        optimizer: Optimizer | None = None,
        expire_after: int = 0,
    ) -> None:
        super().__init__()
        self.dims = dict(dims)
        self.weight = nn.Parameter(torch.empty(0))
        self.init = Normal() if init is None else init
        self.optimizer = optimizer
        self.expire_after = expire_after
        self.fetch: Fetch | None = None

    def extra_repr(self) -> str:
        return repr(self.dims)

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "fetch": None}

    def _look_up(self, ids: Mapping[str, Tensor]) -> dict[str, tuple[Tensor, Tensor]]:
        """In one read, gives each table's distinct rows, and where each id is among them."""
        if self.fetch is None:
            raise Error("pass the model to paceline.torch.Optimizer before running it")
        if unknown := sorted(set(ids) - set(self.dims)):
            raise InvalidArgument(
                f"unknown tables {unknown}: this collection has {list(self.dims)}"
            )
        distinct = {
            name: torch.unique(_signed(part), return_inverse=True) for name, part in ids.items()
        }
        rows = self.fetch({name: keys for name, (keys, _) in distinct.items()})
        return {name: (positions, rows[name]) for name, (_, positions) in distinct.items()}


class EmbeddingCollection(Collection):
    """Like an nn.Embedding for each name in `dims`, but with a row for every 64-bit id.

    Rows start from `init`, by default N(0, 1) as in PyTorch. They are trained by `optimizer`, by
    default as the parameter group that holds the collection.
    """

    def forward(self, ids: Mapping[str, Tensor]) -> dict[str, Tensor]:
        return {name: functional.embedding(*found) for name, found in self._look_up(ids).items()}


class EmbeddingBagCollection(Collection):
    """Like an nn.EmbeddingBag for each name in `dims`. The options are EmbeddingCollection's."""

    def __init__(
        self,
        dims: Mapping[str, int],
        *,
        mode: Literal["sum", "mean", "max"] = "mean",
        **options: Any,
    ) -> None:
        super().__init__(dims, **options)
        self.mode = mode

    def forward(self, bags: Mapping[str, Bags]) -> dict[str, Tensor]:
        """Each table takes ids with a bag to a row, (ids, offsets) or (ids, offsets, weights)."""
        inputs = {
            name: (bag, None, None) if isinstance(bag, Tensor) else (*bag, None)[:3]
            for name, bag in bags.items()
        }
        found = self._look_up(
            {name: bag if isinstance(bag, Tensor) else bag[0] for name, bag in bags.items()}
        )
        return {
            name: functional.embedding_bag(
                *found[name], offsets, mode=self.mode, per_sample_weights=weights
            )
            for name, (_, offsets, weights) in inputs.items()
        }


def _signed(ids: Tensor) -> Tensor:
    return ids.view(torch.int64) if ids.dtype == torch.uint64 else ids
