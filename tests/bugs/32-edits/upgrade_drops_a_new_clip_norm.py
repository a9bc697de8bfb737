"""A relaunch of 0.8.0's epochs adds clip_norm=0.01, which is set to None with no error.

The control has this release on both sides.
Promise: docs/pytorch.md: "a new `clip_norm=` replaces the saved one"
Cause: Rates.restore() finds this launch's NAMED_CLIP in `saved`.
Kind: wrong answer
"""
# Open: no fix has been tried.

import contextlib

import torch
import upgrades

import paceline
import paceline.torch as pt


@contextlib.contextmanager
def launch(job, lr=1.0, **options):
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        yield model[0], pt.Optimizer(torch.optim.SGD(model, lr), model, worker, **options)


def train(weight, optimizer, name):
    """One step, which adds the rate to the weight."""
    for _ in optimizer.steps(paceline.Pass(name, 1, 1, fingerprint=name)):
        (-weight.sum()).backward()
        optimizer.step()


def run(job, count=1, **options):
    with launch(job, **options) as (weight, optimizer):
        for epoch in optimizer.epochs("run", count):
            train(weight, optimizer, f"run {epoch}")
        print(got := round(weight.item(), 3))
        return got


upgrades.conclude(run, lambda job: run(job, 2, clip_norm=0.01) != 1.01, "0.8.0", "days")
