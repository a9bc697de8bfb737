"""Rank 0 alone sets a buffer between two loops. DDP broadcasts it before the next forward(). Here
it goes with rank 0's next step, so the other computes that step with the old value. In the control
both ranks set it.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, results):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    model.register_buffer("scale", torch.ones(()))
    with paceline.connect(job) as worker:
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(optimizer, model, worker, rank=rank)
        for scale in 1, 3:
            if rank == 0 or CONTROL:
                model.scale.fill_(scale)
            for _ in optimizer.steps(range(1)):
                optimizer.zero_grad()
                (-model.weight.sum() * model.scale).backward()
                optimizer.step()
    results.put(model.weight.item())


def main():
    results = forks.mp.SimpleQueue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*(forks.start(script, job, rank, results) for rank in range(2)))
    print(f"expected steps of 1 and 3; the weight is {(weight := results.get())}")
    return weight != 4


if __name__ == "__main__":
    conclude(main)
