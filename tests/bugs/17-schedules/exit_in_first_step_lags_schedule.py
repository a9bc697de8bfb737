"""SIGTERM's handler exits between a schedule's first step() and scheduler.step(). The loop's end
records that the scheduler stood still, so the restart is a step behind. The control is a SIGKILL.
"""

import os
import signal
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster

ITEMS = 6


def script(job, launch):
    model = nn.Embedding(ITEMS, 1)
    nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    if job:
        worker = paceline.connect(job, name="w")
        optimizer = pt.Optimizer(optimizer, pt.convert(model), worker)
    schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: step + 1)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for batch in (
        optimizer.steps(paceline.Pass("all", ITEMS, 1, fingerprint="data"), scheduler=schedule)
        if job
        else zip(range(ITEMS))
    ):
        optimizer.zero_grad()
        (-model(torch.as_tensor(batch)).sum()).backward()
        optimizer.step()
        if launch:
            optimizer.ticket.wait()
            os.kill(os.getpid(), signal.SIGKILL if CONTROL else signal.SIGTERM)
        schedule.step()
    return [round(it, 4) for it in model.weight.flatten().tolist()]


def main(job, *_):
    results = forks.mp.SimpleQueue()
    for launch in [1]:
        forks.start(script, job, launch).join()
    forks.finish(forks.start(lambda: results.put(script(job, None))))
    expected, seen = script(None, None), results.get()
    print(f"Each item's rate in PyTorch: {expected}\nIn Paceline:                 {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
