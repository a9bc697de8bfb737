"""Two workers train asynchronously, and put the weights back on the unit sphere after
each step, in editing(). One's projection is skipped because the other has made one since its last,
though that came before its step. So the job ends with weights that break the constraint.
With --control one worker takes both batches.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def rank_main(job, rank, begun, projected):
    model = nn.Linear(2, 1, bias=False)
    nn.init.constant_(model.weight, 0.5**0.5)
    with paceline.connect(job, f"w{rank}") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
        for _ in optimizer.steps(range(2 if CONTROL else 1)):
            begun.wait(60)
            if rank == 1:
                forks.wait(projected)  # It is the slower one.
            optimizer.zero_grad()
            (-10 * model(torch.eye(2)[rank])).sum().backward()
            optimizer.step()
            with optimizer.editing(), torch.no_grad():
                model.weight /= model.weight.norm()
            projected.set()


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="async", **patient) as job:
        ranks = range(1 if CONTROL else 2)
        shared = forks.mp.Barrier(len(ranks)), forks.mp.Event()
        forks.finish(*(forks.start(rank_main, job, rank, *shared) for rank in ranks))
        norm = torch.tensor(paceline.observe(job).read({"weight": None})["weight"]).norm()
    print(f"expected a norm of 1, seen {norm}")
    return bool(abs(norm - 1) > 1e-3)


if __name__ == "__main__":
    conclude(main)
