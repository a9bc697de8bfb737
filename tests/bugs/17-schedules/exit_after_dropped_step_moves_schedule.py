"""A worker's step is dropped, and the script exits before it is made again, as when a machine is
frozen and then preempted. The loop's end saves the scheduler's position with that step in it.
"""

import os
import signal
import subprocess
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
        if launch and batch[0] == 2 and not CONTROL:
            optimizer.ticket.wait()
            subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
        optimizer.step()
        schedule.step()
        if launch and batch[0] == 2:
            os.kill(os.getpid(), signal.SIGTERM)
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
