"""The model, which the trainers and the server share."""

import pyarrow as pa
import torch
from torch import Tensor, nn

import paceline
import paceline.torch as pt

FEATURES = ("user", "ad")
DIM = 8


class ClickModel(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.rows = pt.EmbeddingCollection(dict.fromkeys(FEATURES, DIM), init=paceline.Normal(0.05))
        self.top = nn.Sequential(nn.Linear(len(FEATURES) * DIM, 16), nn.ReLU(), nn.Linear(16, 1))

    def forward(self, ids: dict[str, Tensor]) -> Tensor:
        return self.top(torch.cat(list(self.rows(ids).values()), 1)).squeeze(1)


def ids_in(table: pa.Table) -> dict[str, Tensor]:
    return {name: torch.tensor(table[name].to_numpy()) for name in FEATURES}


def clicks_in(table: pa.Table) -> Tensor:
    return torch.tensor(table["click"].to_numpy(), dtype=torch.float32)
