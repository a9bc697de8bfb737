"""A script keeps {name: it.detach().cpu()} of its state_dict(), trains on, and saves that. In
PyTorch all of it follows the training. Here the dense weights do and a collection's rows do not,
so the file silently has a model that never existed.
"""

# Open: expected to fail.

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows = pt.EmbeddingCollection({"ad": 1}, init=paceline.Constant(0))
        self.bias = nn.Parameter(torch.zeros(1))

    def forward(self):
        return self.rows({"ad": torch.arange(1)})["ad"].sum() + self.bias.sum()


def main(job, folder, _):
    model = Model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))

    def train():
        for _ in optimizer.steps(range(3)):
            optimizer.zero_grad()
            (-model()).backward()
            optimizer.step()

    train()
    best = {name: it.detach().cpu() for name, it in model.state_dict().items()}
    if CONTROL:
        best = copy.deepcopy(best)
    train()
    torch.save(best, folder / "best.pt")
    saved = torch.load(folder / "best.pt")
    row, bias = saved["rows.ad.values"].item(), saved["bias"].item()
    print(f"The saved row has had {row} steps, and the saved bias {bias}")
    return row != bias


if __name__ == "__main__":
    conclude(on_cluster, main)
