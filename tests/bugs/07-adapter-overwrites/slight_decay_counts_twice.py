"""Outside lockstep, two ranks each take a step and then shrink a bfloat16 weight by 1% in
editing(). The norm moves so little that the second edit passes for a projection, and is written
too. Under DDP the weight shrinks once. A refusal would be fine. With --control they shrink it
before the step.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

FACTOR = 0.99


def trainer(job, rank, begun, done):
    model = nn.Linear(1, 1)
    model.scale = nn.Parameter(torch.ones(1, dtype=torch.bfloat16), requires_grad=False)

    def decay():
        with optimizer.editing(), torch.no_grad():
            model.scale.mul_(FACTOR)

    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker, rank=rank)
        for _ in optimizer.steps(range(1)):
            begun.wait(90)
            if rank == 1:
                forks.wait(done)
            if CONTROL:
                decay()
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
            try:
                if not CONTROL:
                    decay()
            except paceline.InvalidArgument as error:
                if rank == 0 or "before step()" not in str(error):
                    raise
            done.set()


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="async", **patient) as job:
        shared = forks.mp.Barrier(2), forks.mp.Event()
        forks.finish(*(forks.start(trainer, job, rank, *shared) for rank in range(2)))
        (scale,) = paceline.observe(job).read({"scale": None})["scale"]
    once = torch.ones(1, dtype=torch.bfloat16).mul_(FACTOR).item()
    print(f"expected one decay, {once}; seen {scale}")
    return scale != once


if __name__ == "__main__":
    conclude(main)
