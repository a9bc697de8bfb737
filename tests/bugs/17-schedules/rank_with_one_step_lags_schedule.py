"""Two ranks in lockstep share a first pass of three batches. The one that gets a single batch ends
it with its scheduler a step behind. With --control the script gives workers=.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def trainer(job, results):
    with paceline.connect(job) as worker:
        model = nn.Linear(1, 1)
        sgd = torch.optim.SGD(model.parameters(), lr=1.0)
        optimizer = pt.Optimizer(sgd, model, worker, workers=2 if CONTROL else None)
        schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        for _ in optimizer.steps(paceline.Pass("day", 3, 1)):
            optimizer.zero_grad()
            model.weight.sum().backward()
            optimizer.step()
            schedule.step()
    results.put(schedule.last_epoch)


def main():
    results = forks.mp.SimpleQueue()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(trainer, job, results) for _ in range(2)])
    seen = [results.get() for _ in range(2)]
    print(f"expected: both at DDP's step 2\nseen: {seen}")
    return seen != [2, 2]


if __name__ == "__main__":
    conclude(main)
