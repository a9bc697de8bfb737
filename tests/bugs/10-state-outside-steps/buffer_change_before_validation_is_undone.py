"""In lockstep, every rank resets a buffer between loops, and halves it and validates in each.

A rank that left the first loop later loses its first halving, and trains on the wrong value. In
the control the ranks do not validate within the loop.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, has_reset):
    model, used = nn.Linear(2, 1), []
    model.register_buffer("temperature", torch.ones(()))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank)

    def validate():
        with torch.no_grad():
            model(torch.ones(2))

    def train():
        optimizer.zero_grad()
        (model(torch.ones(2)) * model.temperature).sum().backward()
        used.append(model.temperature.item())
        optimizer.step()

    for index in optimizer.steps(range(2)):
        train()
        if index == rank == 1:
            forks.wait(has_reset)
    model.temperature.fill_(8)
    validate()
    has_reset.set()
    for _ in optimizer.steps(range(4)):
        train()
        time.sleep(0.3 * (rank == 0))  # As when it writes a log.
        model.temperature.mul_(0.5)
        if not CONTROL:
            validate()
    return used[2:]


def main():
    results, has_reset = forks.mp.SimpleQueue(), forks.mp.Event()

    def run(job, rank):
        results.put(script(job, rank, has_reset))

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    seen = [results.get(), results.get()]
    print(f"Under DDP each rank trains at 8, 4, 2 and 1. Paceline: {seen}")
    return seen != [[8, 4, 2, 1]] * 2


if __name__ == "__main__":
    conclude(main)
