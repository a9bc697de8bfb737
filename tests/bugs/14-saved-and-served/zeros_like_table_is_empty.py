"""torch.zeros_like(embedding.weight) is an empty tensor, and so is torch.tensor(embedding.weight).
A penalty towards zero on a table of width 1, as in a factorization machine, then has no effect.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def distance_from_zeros(weight):
    return (weight - torch.zeros_like(weight)).abs().sum()


def size(weight):
    return weight.abs().sum()


CASES, CONTROLS = [distance_from_zeros], [size]


def train(penalty, worker):
    torch.manual_seed(0)
    model, batches = nn.Embedding(10, 1), [torch.arange(3)] * 5
    if worker:
        pt.convert(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
        batches = optimizer.steps(batches)
    for batch in batches:
        optimizer.zero_grad()
        (model(batch).sum() + 0.5 * penalty(model.weight)).backward()
        optimizer.step()
    return model.weight.detach().clone()


def main(control):
    wrong = 0
    for case in CONTROLS if control else CASES:
        expected = train(case, None)
        with paceline.local_cluster(shards=1, replicas=1, durability="memory") as job:
            try:
                with paceline.connect(job) as worker:
                    seen = train(case, worker)
            except paceline.InvalidArgument as error:
                print(f"{case.__name__}: refused, which the promise allows: {error}")
                continue
        gap = float((seen - expected).abs().max())
        print(f"{case.__name__}: expected PyTorch's weights; the largest difference is {gap:.4f}")
        wrong += gap > 1e-4
    return int(wrong > 0)


if __name__ == "__main__":
    conclude(main, CONTROL)
