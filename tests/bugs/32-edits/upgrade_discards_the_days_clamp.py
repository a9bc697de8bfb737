"""A daily script passes its finished epochs(), clamps, and trains the day's pass. On the first day
after an upgrade from 0.8.0, the clamp is discarded with no error. A refusal passes if it has
changed nothing.

The control has this release on both sides.
Promise: docs/pytorch.md of 0.8.0: repeatable edits are always written
Cause: with no record of the loops after the edit, Sequels._add() said that any fits.
Kind: lost data (an edit), in silence
"""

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


def day(job, number=0):
    with launch(job) as (weight, optimizer):
        for epoch in optimizer.epochs("pretraining", 1):
            train(weight, optimizer, f"pretraining {epoch}")
        with optimizer.editing(repeatable=True):
            weight.data.clamp_(max=0.5)
        train(weight, optimizer, f"day {number}")
        return weight.item()


def later_days(job):
    got = []
    try:
        for number in 1, 2, 3:
            got.append(day(job, number))
    except paceline.InvalidArgument as error:
        print("refused:", error)
        with launch(job) as (weight, _):
            got.append(weight.item())
    print("each day should end at 1.5:", got)
    return set(got) != {1.5}


upgrades.conclude(day, later_days, "0.8.0", "days")
