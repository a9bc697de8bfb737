"""A script makes its optimizer with the rate from a checkpoint of its own, which it has written
before the epoch's decay. epochs() takes that for a new base rate: 0.125 for 0.25.

The control writes it after the decay.
Promise: a program that follows 0.8.0's manual keeps working: "the job saves `state`, the rates and
the schedulers, and all workers get them"
Cause: the job keeps only the latest rate that it has reached, so an earlier one looks new.
Kind: wrong answer, in silence
"""
# Open: a rate that the job had reached earlier looks like a new base.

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
    lr, rates = 1.0, []
    for dies_in in 2, None:
        with (
            contextlib.suppress(MemoryError),
            launch(job, lr) as (weight, optimizer),
        ):
            decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
            for epoch in optimizer.epochs("run", 4):
                if epoch == dies_in:
                    raise MemoryError
                before = weight.item()
                train(weight, optimizer, f"run {epoch}")
                rates.append(weight.item() - before)
                early = optimizer.param_groups[0]["lr"]
                decay.step()
                lr = optimizer.param_groups[0]["lr"] if control else early
    print(rates)
    return rates != [1, 0.5, 0.25, 0.125]


verdict.conclude(verdict.on_patient_cluster, main)
