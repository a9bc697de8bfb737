"""A DLRM-style click model on synthetic data. dlrm_paceline.py is dlrm.py, ported to Paceline."""

import torch
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline.torch

FEATURES = ("user", "ad", "tags")
IDS, BAG, COUNTS, DIM = 200, 2, 8, 16
TRAIN, HELD_OUT, BATCH, EPOCHS = 40_000, 8_000, 256, 2


def make_clicks(size: int) -> tuple[Tensor, Tensor, Tensor]:
    random = torch.Generator().manual_seed(0)
    counts = torch.randn(size, COUNTS, generator=random)
    ids = (IDS * torch.rand(size, len(FEATURES), BAG, generator=random) ** 3).long()
    appeal = torch.randn(len(FEATURES), IDS, generator=random)
    logits = counts[:, 0] + 0.6 * sum(appeal[i][ids[:, i]].sum(1) for i in range(len(FEATURES)))
    return counts, ids, torch.bernoulli(logits.sigmoid(), generator=random)


class DLRM(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.bags = nn.ModuleDict({name: nn.EmbeddingBag(IDS, DIM) for name in FEATURES})
        self.bottom = nn.Sequential(nn.Linear(COUNTS, DIM), nn.ReLU())
        vectors = 1 + len(FEATURES)
        self.top = nn.Sequential(
            nn.Linear(vectors * (DIM + vectors), 32), nn.ReLU(), nn.Linear(32, 1)
        )

    def forward(self, counts: Tensor, ids: Tensor) -> Tensor:
        bags = dict(zip(FEATURES, ids.unbind(1), strict=True))
        pooled = {name: self.bags[name](bag) for name, bag in bags.items()}
        vectors = torch.stack([self.bottom(counts), *pooled.values()], 1)
        products = vectors @ vectors.transpose(1, 2) / DIM
        return self.top(torch.cat([vectors, products], 2).flatten(1)).squeeze(1)


def main() -> None:
    torch.manual_seed(0)
    counts, ids, clicks = make_clicks(TRAIN + HELD_OUT)
    model = paceline.torch.convert(DLRM())
    optimizer = torch.optim.Adagrad(model.parameters(), lr=0.1)
    optimizer = paceline.torch.Optimizer(optimizer, model, paceline.connect())
    for epoch in range(EPOCHS):
        for batch in optimizer.steps(paceline.Pass(f"e{epoch}", TRAIN, BATCH, fingerprint="v1")):
            optimizer.zero_grad()
            loss = log_loss(model(counts[batch], ids[batch]), clicks[batch])
            loss.backward()
            optimizer.step()
        print(f"epoch {epoch} is done")
    with torch.no_grad():
        print(f"held-out loss {log_loss(model(counts[TRAIN:], ids[TRAIN:]), clicks[TRAIN:]):.4f}")


if __name__ == "__main__":
    main()
