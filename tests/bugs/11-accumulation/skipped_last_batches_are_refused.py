"""Two ranks add each loss to a running total, without detach(), and skip the last batches of a
shared pass. No backward() ever reaches those losses, but the loop is refused at its end. With
--control the total adds loss.item().
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def trainer(job, rank, ready, refused):
    model, total = nn.Linear(1, 1), 0
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker, rank=rank)
        ready.wait(60)
        try:
            for index, _ in enumerate(optimizer.steps(paceline.Pass("day", 24, 1))):
                loss = model(torch.ones(1)).sum()
                total += loss.item() if CONTROL else loss
                if index >= 9:
                    optimizer.skip()
                    continue
                optimizer.zero_grad()
                loss.backward()
                optimizer.step()
        except paceline.InvalidArgument as error:
            print(f"rank {rank} is refused: {error}")
            refused.set()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        shared = forks.mp.Barrier(2), forks.mp.Event()
        forks.finish(*[forks.start(trainer, job, rank, *shared) for rank in range(2)])
    return shared[1].is_set()


if __name__ == "__main__":
    conclude(main)
