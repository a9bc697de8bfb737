"""A daily script: every rank decays a table, and then rank 0 alone zeroes that day's banned row.
Rank 1 is the quicker on the first day, and rank 0 on the second. There rank 0 rightly skips its
decay, and silently drops the ban with it. With --control the second day runs on a new job.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster


def rank_main(job, rank, day, barrier, ahead):
    model = pt.convert(nn.Embedding.from_pretrained(torch.ones(6, 1), freeze=False))
    with paceline.connect(job, f"w{rank}") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
        barrier.wait(60)
        if (rank, day) in ((0, 1), (1, 2)):
            forks.wait(ahead)
        with optimizer.editing(), torch.no_grad():
            model.weight.mul_(0.5)
        if rank == 0:
            with optimizer.editing(), torch.no_grad():
                model.weight[day] = 0
        ahead.set()
        barrier.wait(60)
        for _ in optimizer.steps(paceline.Pass(f"day {day}", 2, 1)):
            optimizer.zero_grad()
            model(torch.tensor([0])).sum().backward()
            optimizer.step()
        barrier.wait(60)


def main(job, *_):
    for day in (2,) if CONTROL else (1, 2):
        shared = forks.mp.Barrier(2), forks.mp.Event()
        forks.finish(*(forks.start(rank_main, job, rank, day, *shared) for rank in (0, 1)))
    seen = paceline.observe(job).read({"weight": list(range(6))})["weight"].ravel().tolist()
    print(f"expected row 2 to be 0; seen {seen}")
    return seen[2] != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
