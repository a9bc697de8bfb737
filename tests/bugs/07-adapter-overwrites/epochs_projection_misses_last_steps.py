"""Two ranks train on batches of their own, and normalise the weights at the end of an epoch. The
quicker one does so before the other's last step, whose own projection is then skipped as a repeat.
With --one only the quicker rank projects. With --decay both halve the weights, which must count
once, for all steps. With --control the slower rank has no batch left by then.
"""

# Variants: --one --decay

import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

DECAY = "--decay" in sys.argv


def await_edit_or_barrier(job, edited):
    while not edited.is_set() and "to reach barrier" not in str(paceline.status(job)):
        time.sleep(0.05)


def trainer(job, rank, together, edited):
    model = nn.Linear(2, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, f"w{rank}") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank, reduction="sum", age_aware=False)
        for _ in optimizer.epochs("run", 1):
            together.wait(60)
            for _ in optimizer.steps(range(1)):
                if rank == 1 and not CONTROL:
                    await_edit_or_barrier(job, edited)
                optimizer.zero_grad()
                (-(3 + rank) * model(torch.eye(2)[rank])).sum().backward()
                optimizer.step()
            if CONTROL:
                together.wait(60)
            if rank == 0 or "--one" not in sys.argv:
                with optimizer.editing(), torch.no_grad():
                    model.weight /= 2 if DECAY else model.weight.norm()
                edited.set()


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="async", **patient) as job:
        shared = forks.mp.Barrier(2), forks.mp.Event()
        forks.finish(*(forks.start(trainer, job, rank, *shared) for rank in range(2)))
        seen = torch.tensor(paceline.observe(job).read({"weight": None})["weight"])
    expected = torch.tensor([3.0, 4.0]) / (2 if DECAY else 5)
    print(f"expected {expected}, seen {seen}")
    return not torch.allclose(seen, expected)


if __name__ == "__main__":
    conclude(main)
