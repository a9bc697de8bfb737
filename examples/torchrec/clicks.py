"""The model and the data, which the port leaves as they are."""

import torch
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torchrec import EmbeddingBagCollection, EmbeddingBagConfig, KeyedJaggedTensor
from torchrec.models.dlrm import DLRM

FEATURES = ["user", "ad", "tags"]
IDS, BAG, COUNTS, DIM = 200, 2, 8, 16
TRAIN, HELD_OUT, BATCH = 51_200, 8_000, 256

random = torch.Generator().manual_seed(0)
counts = torch.randn(TRAIN + HELD_OUT, COUNTS, generator=random)
ids = (IDS * torch.rand(len(FEATURES), TRAIN + HELD_OUT, BAG, generator=random) ** 3).long()
appeal = sum(torch.randn(IDS, generator=random)[bags].sum(1) for bags in ids)
clicks = torch.bernoulli((counts[:, 0] + 0.6 * appeal).sigmoid(), generator=random)


def make_model() -> tuple[nn.Module, EmbeddingBagCollection]:
    torch.manual_seed(0)
    tables = [EmbeddingBagConfig(IDS, DIM, name, feature_names=[name]) for name in FEATURES]
    bags = EmbeddingBagCollection(tables, device=torch.device("meta"))
    return DLRM(bags, COUNTS, [32, DIM], [32, 1]), bags


def loss_on(model: nn.Module, batch: Tensor) -> Tensor:
    lengths = torch.full([len(FEATURES) * len(batch)], BAG)
    features = KeyedJaggedTensor(FEATURES, ids[:, batch].flatten(), lengths=lengths)
    return log_loss(model(counts[batch], features).squeeze(1), clicks[batch])


@torch.no_grad()
def held_out_loss(model: nn.Module) -> float:
    return loss_on(model, torch.arange(TRAIN, TRAIN + HELD_OUT)).item()
