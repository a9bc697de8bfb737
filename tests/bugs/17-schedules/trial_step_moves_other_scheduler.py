"""A script has a scheduler for each step and one for each epoch. A restart dies after one step,
so the next makes a trial step for the epochs' scheduler. That moves the other one for good.
"""

import os
import signal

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
    decay = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)  # noqa: F841  For after the loop.
    for batch in optimizer.steps(paceline.Pass("all", ITEMS, 1)) if job else zip(range(ITEMS)):
        optimizer.zero_grad()
        (-model(torch.as_tensor(batch)).sum()).backward()
        if batch[0] == launch:
            optimizer.ticket.wait()
            os.kill(os.getpid(), signal.SIGKILL)
        optimizer.step()
        schedule.step()
    return [round(it, 4) for it in model.weight.flatten().tolist()]


def main(job, *_):
    results = forks.mp.SimpleQueue()
    for launch in [2, 4 if CONTROL else 3]:
        forks.start(script, job, launch).join()
    forks.finish(forks.start(lambda: results.put(script(job, None))))
    expected, seen = script(None, None), results.get()
    print(f"Each item's rate in PyTorch: {expected}\nIn Paceline:                 {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
