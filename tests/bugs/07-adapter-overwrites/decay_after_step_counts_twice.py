"""Outside lockstep, two ranks each take a step and then halve a weight in editing(). The slower
one's step comes after the other's edit, so its own is written too, as a projection would have to
be. Under DDP the weight is halved once. With --control they halve it before the step, as a refusal
advises.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def trainer(job, rank, begun, done):
    model = nn.Linear(1, 1)
    model.scale = nn.Parameter(torch.ones(1), requires_grad=False)

    def decay():
        with optimizer.editing(), torch.no_grad():
            model.scale.mul_(0.5)

    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker, rank=rank)
        for _ in optimizer.steps(range(1)):
            begun.wait(60)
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
    print(f"expected one halving, 0.5; seen {scale}")
    return scale != 0.5


if __name__ == "__main__":
    conclude(main)
