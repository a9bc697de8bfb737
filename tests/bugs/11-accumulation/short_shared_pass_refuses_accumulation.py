"""Two ranks step on every 16th batch, counted over all epochs, and a rank's share of a pass is 6
batches. The fourth pass is refused for making no step(). With --control they step on every 4th.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def trainer(job, rank, ready, refused):
    model, count = nn.Linear(1, 1), 0
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker, rank=rank)
        ready.wait(60)
        try:
            for epoch in optimizer.epochs("run", 8):
                for _ in optimizer.steps(paceline.Pass(f"{epoch}", 12, 1)):
                    model(torch.ones(1)).sum().backward()
                    count += 1
                    if count % (4 if CONTROL else 16) == 0:
                        optimizer.step()
                        optimizer.zero_grad()
        except paceline.InvalidArgument as error:
            print(f"rank {rank} is refused in epoch {epoch}: {error}")
            refused.set()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        shared = forks.mp.Barrier(2), forks.mp.Event()
        forks.finish(*[forks.start(trainer, job, rank, *shared) for rank in range(2)])
    return shared[1].is_set()


if __name__ == "__main__":
    conclude(main)
