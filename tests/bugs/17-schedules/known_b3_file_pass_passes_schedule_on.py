"""A FilePass that is left by `break` passes its schedule on to the next day's run, which starts at
the old position and not at its own first step.
"""

import os
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


def day(job, home, number):
    with open(f"{home}/clicks/day{number}.txt", "w") as file:
        file.writelines(f"{number} {line}\n" for line in range(20))
    time.sleep(1.5)
    model, rates = nn.Linear(1, 1), []
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1.0)
        optimizer = pt.Optimizer(sgd, model, worker)
        decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        for _batch in optimizer.steps(paceline.FilePass("clicks", f"{home}/clicks", batch=1)):
            rates.append(sgd.param_groups[0]["lr"])
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
            decay.step()
            if len(rates) == 20 and not CONTROL:
                break
    return rates[0]


def main(home):
    os.mkdir(f"{home}/clicks")
    with paceline.local_cluster(1) as job:
        day(job, home, 1)
        try:
            rate = day(job, home, 2)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
    print(f"expected: day 2 starts at the rate 1\nseen: {rate:.3f}")
    return rate < 0.99


if __name__ == "__main__":
    conclude(in_folder, main)
