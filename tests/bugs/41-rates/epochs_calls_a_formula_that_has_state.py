"""A LambdaLR's formula is an object with state, which PyTorch allows and saves in state_dict().
Here it multiplies its factor by 0.1 when it is called for a milestone. In epochs(), with no restart
or fault, it decays twice at epoch 1: 0.01 for 0.1. With --restart the milestone is 2, and a restart
in that epoch decays once more.

The control's formula has no state.
Promise: a program that follows 0.8.0's manual keeps working
Cause: an attempt at another fix, which is undone. See the journal.
Kind: wrong answer, in silence
"""
# Variants: --restart

import contextlib
import sys

import torch
from rated import train

import paceline
import paceline.torch as pt

import verdict

MILESTONE = 2 if "--restart" in sys.argv else 1


class Decay:
    def __init__(self):
        self.factor = 1.0

    def __call__(self, epoch):
        if epoch == MILESTONE:
            self.factor *= 0.1
        return self.factor


def launch(job, control, dies_in=None):
    model, rates = torch.nn.ParameterList([torch.zeros(1)]), []
    with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, 1), model, worker)
        formula = (lambda epoch: 0.1 if epoch >= MILESTONE else 1) if control else Decay()
        decay = torch.optim.lr_scheduler.LambdaLR(optimizer, formula)
        for epoch in optimizer.epochs("run", 4):
            if epoch == dies_in:
                raise MemoryError
            rates += train(model[0], optimizer, f"run {epoch}")
            decay.step()
    return rates


def main(job, _, control):
    rates = launch(job, control, 2) if "--restart" in sys.argv else []
    rates += launch(job, control)
    print("rates by epoch:", rates)
    return rates != [0.1 if epoch >= MILESTONE else 1 for epoch in range(4)]


verdict.conclude(verdict.on_patient_cluster, main)
