"""A second day's script with neither a pass nor epochs() inherits the first day's schedule, with
only a warning.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


def day(job, number):
    model, rates = nn.Linear(1, 1), []
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1.0)
        optimizer = pt.Optimizer(sgd, model, worker, schedule=f"day {number}" if CONTROL else None)
        decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        for _batch in optimizer.steps(range(20)):
            rates.append(sgd.param_groups[0]["lr"])
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
            decay.step()
    return rates[0]


def main(home):
    with paceline.local_cluster(1) as job:
        day(job, 1)
        try:
            rate = day(job, 2)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
    print(f"expected: day 2 starts at the rate 1, as in PyTorch, or an error\nseen: {rate:.3f}")
    return rate < 0.99


if __name__ == "__main__":
    conclude(in_folder, main)
