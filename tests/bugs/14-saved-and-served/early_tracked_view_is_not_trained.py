"""A model keeps `weight[1:3]` of a table as its output layer, and does not detach it. That view
keeps the starting values, and its gradient is lost or makes backward() fail. With --turned it keeps
`weight.t()`. The control takes the view in each call.
"""

# Variants: --turned

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows = nn.Embedding(4, 2)
        self.output = self.view()

    def view(self):
        return self.rows.weight.t() if "--turned" in sys.argv else self.rows.weight[1:3]

    def forward(self, ids):
        return self.rows(ids) @ (self.view() if CONTROL else self.output)


def script(job):
    torch.manual_seed(0)
    model = Model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if job:
        optimizer = pt.Optimizer(optimizer, pt.convert(model), paceline.connect(job))
    for item in optimizer.steps(range(3)) if job else range(3):
        optimizer.zero_grad()
        model(torch.tensor([item])).sum().backward()
        optimizer.step()
    return torch.cat([model.rows.weight.flatten(), model(torch.tensor(3))])


def main(job, *_):
    expected = script(None)
    try:
        seen = script(job)
    except RuntimeError as error:
        print(error)
        return True
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return not torch.allclose(seen, expected, atol=1e-5)


if __name__ == "__main__":
    conclude(on_cluster, main)
