"""A lone worker over a pass is paused until it is declared dead. Its batch comes again, but its
scheduler has counted the dropped step, and stays ahead of the data for good.
"""

import os
import signal
import time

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
        optimizer = pt.Optimizer(optimizer, pt.convert(model), paceline.connect(job))
    schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: step + 1)
    batches = optimizer.steps(paceline.Pass("all", ITEMS, 1)) if job else zip(range(ITEMS))
    for count, batch in enumerate(batches):
        optimizer.zero_grad()
        (-model(torch.as_tensor(batch)).sum()).backward()
        if job and count == 3 and not CONTROL:
            os.kill(os.getpid(), signal.SIGSTOP)
        optimizer.step()
        schedule.step()
    return model.weight.flatten().tolist()


def main():
    with paceline.local_cluster(1, replicas=1, idle_timeout=1) as job:
        results = forks.mp.SimpleQueue()
        worker = forks.start(lambda: results.put(script(job)))
        if not CONTROL:
            os.waitid(os.P_PID, worker.pid, os.WSTOPPED)
            time.sleep(7)
            os.kill(worker.pid, signal.SIGCONT)
        forks.finish(worker)
    expected, seen = script(None), results.get()
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(main)
