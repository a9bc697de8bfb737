"""A relaunch in epochs() lowers OneCycleLR's max_lr, and leaves the optimizer's own lr as it was.
It gets the old initial_lr with the new max_lr, so the warm-up falls from four times the new peak.

The control gives the optimizer the new rate too.
Promise: CHANGELOG: "A relaunch with a new rate or `clip_norm` trains with it in `epochs()`"
Cause: Renaming looks only at the rate that the group was made with.
Kind: wrong answer
"""
# Open: only the optimizer's own rate counts as named.

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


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


def main(job, scratch, control):
    for peak, count in (1.0, 1), (0.01, 10):
        rates = []
        with launch(job, peak if control else 0.001) as (weight, optimizer):
            cycle = torch.optim.lr_scheduler.OneCycleLR(optimizer, peak, 20, cycle_momentum=False)
            for epoch in optimizer.epochs("run", count):
                before = weight.item()
                train(weight, optimizer, f"run {epoch}")
                rates.append(round(weight.item() - before, 4))
                cycle.step()
    print(f"max_lr is {peak}, and the rates are {rates}")
    return max(rates) > peak


verdict.conclude(verdict.on_patient_cluster, main)
