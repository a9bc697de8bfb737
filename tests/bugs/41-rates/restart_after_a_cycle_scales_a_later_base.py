"""An unchanged script is restarted, and trains at four times its rate.

Its first two epochs follow a OneCycleLR that is made above epochs(). It then sets `lr` and
`initial_lr` to 0.01, and each later epoch makes a LambdaLR of its own. With --cycle it makes a
second, lower OneCycleLR in the third epoch instead, and holds its last rate: the restart has ten
times that. The control does not crash.
Promise: docs/pytorch.md: "the job saves `state`, the rates and the schedulers"; a program that
follows 0.8.0's manual keeps working
Cause: an attempt at another fix, which is undone. See the journal.
Kind: wrong answer, in silence
"""
# Variants: --cycle

import contextlib
import sys

import torch
from torch.optim.lr_scheduler import LambdaLR, OneCycleLR

import paceline
import paceline.torch as pt

import verdict


def launch(job, name, dies_in=None):
    model, rates = torch.nn.ParameterList([torch.zeros(1)]), []
    with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, 1), model, worker)
        cycle = OneCycleLR(optimizer, 1, 4, cycle_momentum=False)
        for epoch in optimizer.epochs(name, 5):
            if epoch == dies_in:
                raise MemoryError
            if epoch < 2:
                scheduler = cycle
            elif "--cycle" in sys.argv:
                scheduler = (
                    OneCycleLR(optimizer, 0.1, 4, cycle_momentum=False) if epoch == 2 else []
                )
            else:
                optimizer.param_groups[0].update(
                    {"lr": 0.01, "initial_lr": 0.01} if epoch == 2 else {}
                )
                scheduler = LambdaLR(optimizer, lambda step: 1 - step / 4)
            data = paceline.Pass(f"{name} {epoch}", 2, 1, fingerprint="data")
            for _ in optimizer.steps(data, scheduler=scheduler):
                rates.append(round(optimizer.param_groups[0]["lr"], 5))
                (-model[0].sum()).backward()
                optimizer.step()
    return rates


def main(job, _, control):
    whole = launch(job, "whole")
    parts = launch(job, "parts", None if control else 3) + launch(job, "parts")
    print("in one launch:", whole, "\nwith a restart:", parts)
    return whole != parts


verdict.conclude(verdict.on_patient_cluster, main)
