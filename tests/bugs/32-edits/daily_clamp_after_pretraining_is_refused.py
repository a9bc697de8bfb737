"""A daily script pretrains once, clamps in editing(repeatable=True), and trains today's pass. From
the second day on it is refused. With --epochs it pretrains in epochs(). 0.8.0 runs both rightly.

The control pretrains in epochs(), and names the edit by its day.
Promise: a script that follows 0.8.0's manual keeps working
Cause: a restart that goes straight to a later pass makes the same calls, and must not edit again.
Kind: needless error
"""
# Open: to write the edit or to discard it would be a guess.
# Variants: --epochs

import contextlib
import sys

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
    has_epochs = control or "--epochs" in sys.argv
    for day in 0, 1, 1:  # The second try is refused too.
        try:
            with launch(job) as (weight, optimizer):
                for epoch in optimizer.epochs("pretrain", 1) if has_epochs else range(1):
                    train(weight, optimizer, f"pretrain {epoch}")
                with optimizer.editing(f"clamp {day}" if control else None, repeatable=not control):
                    weight.data.clamp_(max=10)
                train(weight, optimizer, f"day {day}")
                got = weight.item()
        except paceline.InvalidArgument as error:
            print("refused:", error)
    print(f"expected: 3; the job: {got}")
    return got != 3


verdict.conclude(verdict.on_patient_cluster, main)
