"""Outside epochs(), a loop that only scores adds its batches to a named schedule before it is
refused, so the corrected script goes on further down the schedule.

In the control that loop has scheduler=[] from the start.
Kind: wrong answer
Needs: plain use
Promise: A33 and A1 (docs/pytorch.md, rule 4)
Cause: skipped steps count, and python/paceline/torch/loop/schedule.py:Schedule.finish is the first
  to know that the loop has skipped them all. The job has saved their count by then.
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, **scoring):
    model = torch.nn.Linear(1, 1)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, schedule="january")
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        for x in optimizer.steps([torch.ones(1)]):
            rate = optimizer.param_groups[0]["lr"]
            model(x).sum().backward()
            optimizer.step()
            scheduler.step()
        for _ in optimizer.steps(range(4), **scoring):
            optimizer.skip()
    return rate


def main(job, _, control):
    with contextlib.suppress(paceline.InvalidArgument):
        launch(job, scheduler=[] if control else None)
    print("the second step's rate is", rate := launch(job, scheduler=[]))
    return rate != 0.5


verdict.conclude(verdict.on_cluster, main)
