"""A script keeps its present rate in a checkpoint of its own, and a restart makes its optimizer
with that. epochs() takes it for a new base rate, and applies the saved decay again: 0.0625 for
0.25.

The control names the first rate again.
Promise: a program that follows 0.8.0's manual keeps working: "the job saves `state`, the rates and
the schedulers, and all workers get them"
Cause: Renaming scales also where the named rate is the very one that was saved.
Kind: wrong answer, in silence
"""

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
            launch(job, 1.0 if control else lr) as (weight, optimizer),
        ):
            decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
            for epoch in optimizer.epochs("run", 4):
                if epoch == dies_in:
                    raise MemoryError
                before = weight.item()
                train(weight, optimizer, f"run {epoch}")
                rates.append(weight.item() - before)
                decay.step()
                lr = optimizer.param_groups[0]["lr"]  # For the script's own checkpoint.
    print(rates)
    return rates != [1, 0.5, 0.25, 0.125]


verdict.conclude(verdict.on_patient_cluster, main)
