"""Before making the optimizer, a script makes a second module over a table's memory, to look rows
up with. In PyTorch it follows the training, and here it keeps the starting values. In the control
that module has the table's own parameter.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(job):
    model, ids = nn.Embedding(2, 1), torch.arange(2)
    nn.init.zeros_(model.weight)
    second = nn.Embedding.from_pretrained(model.weight)
    if CONTROL:
        second.weight = model.weight
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    if job:
        optimizer = pt.Optimizer(optimizer, pt.convert(model), paceline.connect(job))
    for _ in optimizer.steps(range(2)) if job else range(2):
        optimizer.zero_grad()
        model(ids).sum().backward()
        optimizer.step()
    return second(ids).tolist()


def main(job, *_):
    expected, seen = script(None), script(job)
    print(f"PyTorch: {expected}, Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
