"""Under GradScaler, a worker that overflows drops out of the step alone, where DDP skips the step
for all.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank):
    model, worker = nn.Linear(1, 1, bias=False), paceline.connect(job)
    nn.init.zeros_(model.weight)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker, rank=rank)
    scaler = torch.amp.GradScaler("cpu")
    for index in optimizer.steps(range(4)):
        overflows = index == 2 and (rank == 0 or CONTROL)
        optimizer.zero_grad()
        scaler.scale(model(torch.tensor([1e36 if overflows else 1.0])).sum()).backward()
        scaler.step(optimizer)
        scaler.update()
    worker.close()


def main(home):
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, mode="lockstep", min_workers=2, **patient) as job:
        finish(*[start(trainer, job, rank) for rank in range(2)])
        weight = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"expected: DDP's weight after three of four steps, -3\nseen: {weight}")
    return abs(weight + 3) > 1e-5


if __name__ == "__main__":
    conclude(in_folder, main)
