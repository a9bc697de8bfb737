"""Rank 0 sets a buffer after making the optimizer, as the inputs' statistics that it has computed.
DDP broadcasts it before the first forward(). In lockstep the other ranks silently compute their
first gradients with the old value, though they wait for rank 0's first loop.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(1))
        self.register_buffer("std", torch.ones(()))

    def forward(self, x):
        return (self.weight * x / self.std - 1).square().sum()


def script(job, rank):
    model = Model()
    if rank == 0 and CONTROL:
        model.std.fill_(1024)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.25)
    if job:
        worker = paceline.connect(job)
        optimizer = pt.Optimizer(optimizer, model, worker, rank=rank)
    if rank == 0:
        model.std.fill_(1024)
    for _ in optimizer.steps(range(3)) if job else range(3):
        optimizer.zero_grad()
        model(1024.0).backward()
        optimizer.step()
    weight = model.weight.item()
    if job:
        worker.close()
    return weight


def main():
    results = forks.mp.SimpleQueue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*(forks.start(lambda it: results.put(script(job, it)), r) for r in range(2)))
    expected, seen = script(None, 0), results.get()  # The ranks have equal batches.
    print(f"DDP:      {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(main)
