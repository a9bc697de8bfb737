"""A scheduler of the script's own keeps an open log file or writer. The adapter deep-copies its
state, so the first loop raises a TypeError that says nothing of what to write instead.
"""

import os

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


class Logged(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer, log):
        self.log = log
        super().__init__(optimizer)

    def get_lr(self):
        print("step", self.last_epoch, file=self.log)
        return [base / (1 + self.last_epoch) for base in self.base_lrs]


def main(job, *_):
    model = nn.Linear(1, 1)
    with paceline.connect(job) as worker, open(os.devnull, "w") as log:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
        schedule = Logged(optimizer, None if CONTROL else log)
        try:
            for _ in optimizer.steps(range(3)):
                optimizer.zero_grad()
                model(torch.ones(1)).sum().backward()
                optimizer.step()
                schedule.step()
        except TypeError as error:
            print(f"the loop raised {error!r}")
            return True
    return False


if __name__ == "__main__":
    conclude(on_cluster, main)
