"""A run with a OneCycleLR up to 1 is relaunched with lr=0.1 and an ExponentialLR. It trains at
2.03, twice the old peak, where the saved 0.81 in proportion is 0.081.

With --halving the script is unchanged but for its rate: it halves `initial_lr` after each epoch,
for the scheduler that the next one makes. The relaunch with a tenth of the rate undoes that decay,
and has 0.1 for 0.025. The control relaunches with the same rate.
Promise: docs/pytorch.md: "In `epochs()`, the saved rates go on in proportion to it"
Cause: an attempt at another fix, which is undone. See the journal.
Kind: wrong answer, in silence
"""
# Variants: --halving

import math
import sys

import torch
from torch.optim.lr_scheduler import ExponentialLR, LambdaLR, LinearLR, OneCycleLR

import paceline
import paceline.torch as pt

import verdict

HALVES = "--halving" in sys.argv


def launch(job, lr, make, count):
    """Gives the rate at the top of its first epoch, and that at its end."""
    model, tops = torch.nn.ParameterList([torch.zeros(1)]), []
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker)
        scheduler, (group,) = make(optimizer), optimizer.param_groups
        for epoch in optimizer.epochs("run", count):
            tops.append(group["initial_lr" if HALVES else "lr"])
            if HALVES and epoch:
                scheduler = LambdaLR(optimizer, lambda step: 1 - step / 4)
            data = paceline.Pass(f"run {epoch}", 2, 1, fingerprint="data")
            for _ in optimizer.steps(data, scheduler=scheduler):
                (-model[0].sum()).backward()
                optimizer.step()
            if HALVES and epoch:
                group["initial_lr"] *= 0.5
        return tops[0], group["initial_lr" if HALVES else "lr"]


def main(job, _, control):
    lr = 1 if control else 0.1
    if HALVES:
        first = second = lambda it: LinearLR(it, 0.5, 1, 2)
    else:

        def first(it):
            return OneCycleLR(it, 1, 10, cycle_momentum=False)

        def second(it):
            return ExponentialLR(it, 0.9)

    _, saved = launch(job, 1, first, 3 if HALVES else 2)
    found, _ = launch(job, lr, second, 4)
    print(f"saved {saved:.4g} at lr=1; with lr={lr} it goes on at {found:.4g}")
    return not math.isclose(found, saved * lr)


verdict.conclude(verdict.on_patient_cluster, main)
