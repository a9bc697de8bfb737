"""In lockstep, rank 0 changes a buffer after making its optimizer, and crashes in its first batch.

The job has no step, so the relaunch should start afresh. But it begins with the first launch's
change, and makes its own on top. With --removed the relaunch has no such line, and gets the old
change all the same. The control leaves out the first launch.
"""

# Variants: --removed

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

REMOVED = "--removed" in sys.argv


def script(job, crashes):
    torch.manual_seed(0)
    model, batches = nn.Linear(1, 1), [torch.ones(1)] * 2
    model.register_buffer("scale", torch.ones(()))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job, name="w"), rank=0)
    if crashes or not REMOVED:
        model.scale *= 2
    for x in optimizer.steps(batches) if job else batches:
        if crashes:
            sys.exit(1)
        optimizer.zero_grad()
        (model(x) * model.scale).backward()
        optimizer.step()
    return {name: round(it.item(), 4) for name, it in model.state_dict().items()}


def main():
    results = forks.mp.SimpleQueue()
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        if not CONTROL:
            forks.start(script, job, True).join()
        forks.finish(forks.start(lambda: results.put(script(job, False))))
    expected, seen = script(None, False), results.get()
    print(f"PyTorch: {expected}, Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(main)
