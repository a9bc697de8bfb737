"""After stop_job() cuts an epoch short, the epoch's edit is committed at once. The restart trains
the rest, discards the edit, and its scheduler goes back.

The script stops in mid-epoch, as on a notice of preemption, and is started again. epochs() goes on
in that epoch, but the decay has come in its middle, and the state that was saved with it rewinds
the scheduler by the steps that were left. A kill at the same place (the control) gives PyTorch's
result. With --plain-for, outside epochs(), the edits of all later passes are made at the stop.
Kind: wrong answer
Needs: ordinary fault
Promise: docs/pytorch.md: a verdict's edits are committed with its state
"""
# Variants: --plain-for

import contextlib
import os
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def train(worker=None, stops=False):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer, epochs = torch.optim.SGD(model.parameters(), lr=1), range(3)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.95)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker, scheduler=scheduler, run="day")
        epochs = epochs if "--plain-for" in sys.argv else optimizer.epochs("run", 3)
    for epoch in epochs:
        data = paceline.Pass(f"epoch {epoch}", 10, batch=1, fingerprint="data")
        for at, _ in enumerate(optimizer.steps(data) if worker else range(10)):
            optimizer.zero_grad()
            (-model.weight.sum()).backward()
            optimizer.step()
            scheduler.step()
            if stops and (epoch, at) == (1, 2):
                os._exit(0) if verdict.CONTROL else optimizer.stop_job()
        with optimizer.editing(f"decay {epoch}") if worker else contextlib.nullcontext():
            model.weight.data.mul_(0.5)
    return round(model.weight.item(), 3), scheduler.last_epoch


def launch(job, stops, results):
    try:
        with paceline.connect(job, "trainer") as worker:
            result = train(worker, stops)
    except (ValueError, paceline.Stopped) as error:
        print("refused:", error)
        result = None
    if not stops:
        results.put(result)


def main():
    results = forks.mp.Queue()
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        for stops in True, False:
            forks.finish(forks.start(launch, job, stops, results))
    got = results.get()
    print("(weight, steps of the scheduler): PyTorch", train(), "the job", got)
    return got != train()


verdict.conclude(main)
