"""Two ranks in lockstep share a first pass of one batch. The one that gets none goes on before the
other has stepped its scheduler, and is a step behind. With --control the pass has a batch for each.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def trainer(job, has_ended, results):
    with paceline.connect(job) as worker:
        model = nn.Linear(1, 1)
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
        schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        for _ in optimizer.steps(paceline.Pass("day", 2 if CONTROL else 1, 1)):
            optimizer.zero_grad()
            model.weight.sum().backward()
            optimizer.step()
            if not CONTROL:
                has_ended.wait(10)
            schedule.step()
        has_ended.set()
    results.put(schedule.last_epoch)


def main():
    has_ended, results = forks.mp.Event(), forks.mp.SimpleQueue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(trainer, job, has_ended, results) for _ in range(2)])
    seen = [results.get() for _ in range(2)]
    print(f"expected: both at DDP's step 1\nseen: {seen}")
    return seen != [1, 1]


if __name__ == "__main__":
    conclude(main)
