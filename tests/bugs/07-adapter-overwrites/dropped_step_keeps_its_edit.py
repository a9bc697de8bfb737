"""A worker decays its weights after each step, in editing(). It is evicted, and a step is dropped.
The edit that follows that step is written all the same, and again when the batch comes again.
"""

import contextlib
import subprocess

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

ITEMS = 6


def script(job):
    model = nn.Embedding(ITEMS, 1)
    nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    if job:
        optimizer = pt.Optimizer(optimizer, pt.convert(model), paceline.connect(job, "w"))
    batches = optimizer.steps(paceline.Pass("all", ITEMS, 1)) if job else zip(range(ITEMS))
    for count, batch in enumerate(batches):
        optimizer.zero_grad()
        (-model(torch.as_tensor(batch)).sum()).backward()
        if job and count == 3 and not CONTROL:
            subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
        optimizer.step()
        with optimizer.editing() if job else contextlib.nullcontext(), torch.no_grad():
            model.weight.mul_(0.5)
    return model.weight.flatten().tolist()


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, **patient) as job:
        results = forks.mp.SimpleQueue()
        worker = forks.start(lambda: results.put(script(job)))
        forks.finish(worker)
    expected, seen = script(None), results.get()
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(main)
