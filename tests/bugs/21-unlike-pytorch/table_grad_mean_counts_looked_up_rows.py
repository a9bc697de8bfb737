"""A script divides each gradient by its mean size. For a table, that mean counts only the rows
that were looked up, so the weights are not PyTorch's. With --control the batch has every row.
"""

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

IDS = torch.arange(10 if CONTROL else 2)


def train(model, optimizer, batches):
    for ids in batches:
        optimizer.zero_grad()
        model(ids).square().sum().backward()
        model.weight.grad /= model.weight.grad.abs().mean()
        optimizer.step()
    return model(IDS).detach()


def main(job, *_):
    theirs = nn.Embedding(10, 3)
    ours = pt.convert(copy.deepcopy(theirs))
    expected = train(theirs, torch.optim.SGD(theirs.parameters(), 0.1), [IDS])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(ours.parameters(), 0.1), ours, worker)
        seen = train(ours, optimizer, optimizer.steps([IDS]))
    print(f"expected: {expected}\nseen: {seen}")
    return not torch.allclose(seen, expected, atol=1e-5)


if __name__ == "__main__":
    conclude(on_cluster, main)
