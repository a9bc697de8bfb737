"""A script adds noise to a weight of two values after making the optimizer, and ends with no step.
Its relaunch adds it again. The control adds it before making the optimizer.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def launch(job):
    torch.manual_seed(0)
    model, noise = nn.Linear(2, 1, bias=False), torch.randn(1, 2)
    model.weight.data.add_(noise * CONTROL)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=0)
        model.weight.data.add_(noise * (not CONTROL))
        list(optimizer.steps([]))
        return model.weight.tolist()


def main(job, *_):
    first = launch(job)
    try:
        second = launch(job)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return CONTROL
    print(f"expected both launches to start from {first}; the second has {second}")
    return second != first


if __name__ == "__main__":
    conclude(on_cluster, main)
