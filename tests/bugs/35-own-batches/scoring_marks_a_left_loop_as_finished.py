"""A script leaves its loop when its time is up, tries a loop that scores, and ends. That loop is
refused, and the restart must train the rest of the first.

The control has no such loop.
"""

import contextlib

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
import verdict


def connect(job, rank=0, workers=1):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    worker, sgd = paceline.connect(job, f"rank {rank}"), torch.optim.SGD(model.parameters(), lr=1)
    return model, worker, pt.Optimizer(sgd, model, worker, rank=rank, workers=workers)


def weight(job):
    with paceline.observe(job) as observer:
        return observer.read({"weight": None})["weight"].item()


def launch(job, is_preempted):
    model, worker, optimizer = connect(job)
    for _ in optimizer.epochs("run", 1):
        for batch in optimizer.steps(Rows(range(20))):
            (-model.weight.sum()).backward()
            optimizer.step()
            if is_preempted and batch == 4:
                break
        if not verdict.CONTROL:
            with contextlib.suppress(paceline.InvalidArgument):
                next(optimizer.steps(range(2)))
                verdict.need(False, "that loop is refused")
        if is_preempted:
            break
    worker.close()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.finish(forks.start(launch, job, True))
        forks.finish(forks.start(launch, job, False))
        got = weight(job)
    print("of 20 batches, the job has", got)
    return got != 20


verdict.conclude(main)
