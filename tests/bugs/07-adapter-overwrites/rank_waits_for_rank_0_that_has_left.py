"""Rank 0 starts the job's model and leaves, as a chief that only sets up does. Rank 1 crashes
before its first step and is restarted. It waits for a new rank 0, for 30 minutes, though the job
has its starting weights. With --control it does not crash.
"""

import os

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import conclude, on_cluster


def launch(job, rank, crashes):
    model = nn.Linear(1, 1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker, rank=rank)
        if crashes:
            os._exit(0)
        for batch in optimizer.steps(list(torch.ones(rank, 1))):
            model(batch).sum().backward()
            optimizer.step()


def main(job, scratch, control):
    forks.finish(forks.start(launch, job, 0, False))
    if not control:
        forks.finish(forks.start(launch, job, 1, True))
    trainer = forks.start(launch, job, 1, False)
    trainer.join(100)
    print(f"expected: rank 1 trains and ends with 0\nseen: {trainer.exitcode}")
    return trainer.exitcode != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
