"""Rank 0 begins a loop that only scores between two loops of an epoch. It must be refused before
the other rank has trained the second one without it.

In lockstep, 9 updates of two batches are due. The control has no such loop.
"""

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
import verdict


def connect(job, rank=0, workers=1):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    worker, sgd = paceline.connect(job, f"rank {rank}"), torch.optim.SGD(model.parameters(), lr=1)
    return model, worker, pt.Optimizer(sgd, model, worker, rank=rank, workers=workers)


def weight(job):
    with paceline.observe(job) as observer:
        return observer.read({"weight": None})["weight"].item()


def launch(job, rank, seen):
    model, worker, optimizer = connect(job, rank, 2)

    def train(batches):
        for _ in optimizer.steps(Rows(range(batches))):
            optimizer.backward(-model.weight.sum(), 1)
            optimizer.step()

    for _ in optimizer.epochs("run", 1):
        train(3)
        if rank == 0 and not verdict.CONTROL:
            try:
                for _ in optimizer.steps(range(2)):
                    optimizer.skip()
                return
            except paceline.InvalidArgument as error:
                print("refused:", error)
                verdict.need("loader itself" in str(error), error)
        train(6)
        seen[rank] = model.weight.item()
    worker.close()


def main():
    seen = forks.mp.Array("d", 2)
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(launch, job, it, seen) for it in (0, 1)])
        got = [*seen, weight(job)]
    print("PyTorch: 9.0; what the ranks validate, and the job:", got)
    return got != [9] * 3


verdict.conclude(main)
