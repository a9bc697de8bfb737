"""A run decays its rate by hand. One relaunch names the rate that it has reached, and the next
names the base rate again, as the changelog advises. The job then trains at 0.5 for 0.125.

The control names the base rate each time.
Promise: docs/pytorch.md: the job saves the rates, and only one that is "new to the job" scales them
Cause: Renaming leaves the reached rate unscaled, but records it as paceline_named_lr. So the base
rate looks like a new one, four times as high.
Kind: wrong answer, in silence
"""
# Open: the reached rate is recorded as the base, so the real base looks new.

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
    rates = []
    for lr, count in (1.0, 2), (1.0 if control else 0.25, 3), (1.0, 5):
        with launch(job, lr) as (weight, optimizer):
            for epoch in optimizer.epochs("run", count):
                before = weight.item()
                train(weight, optimizer, f"run {epoch}")
                rates.append(weight.item() - before)
                optimizer.param_groups[0]["lr"] *= 0.5
    print(rates)
    return rates[3:] != [0.125, 0.0625]


verdict.conclude(verdict.on_patient_cluster, main)
