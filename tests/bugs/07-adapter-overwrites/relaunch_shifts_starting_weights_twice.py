"""A script adds 1 to its weights by hand after making the optimizer, and ends with no step.
Its relaunch silently adds 1 to the result. The control adds it before making the optimizer.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def launch(job, is_relaunch):
    model = nn.Linear(1, 1, bias=False)
    nn.init.constant_(model.weight, 4)
    model.weight.data.add_(CONTROL)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=0)
        model.weight.data.add_(not CONTROL)
        try:
            list(optimizer.steps([]))
        except paceline.InvalidArgument as error:
            if CONTROL or not is_relaunch or "would count twice" not in str(error):
                raise
            print("refused:", error)
        return model.weight.item()


def main(job, *_):
    seen = [launch(job, is_relaunch) for is_relaunch in (False, True)]
    print(f"expected both launches to start from 5; seen {seen}")
    return seen != [5, 5]


if __name__ == "__main__":
    conclude(on_cluster, main)
