"""A run with CyclicLR(lr / 10, lr) is launched with lr=1 and again with lr=2, both ints. Its base
follows, and its peak stays at 1. The control writes 2.0.

Promise: docs/pytorch.md: "In `epochs()`, the saved rates go on in proportion to it"
Cause: Renaming._has_followed() takes two whole numbers for counts, also in `max_lrs`.
Kind: wrong answer, in silence
"""
# Open: wrong answer.

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, lr, count):
    model, rates = torch.nn.ParameterList([torch.zeros(1)]), []
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr), model, worker)
        cycle = torch.optim.lr_scheduler.CyclicLR(optimizer, lr / 10, lr, 2, cycle_momentum=False)
        for epoch in optimizer.epochs("run", count):
            data = paceline.Pass(f"run {epoch}", 4, 1, fingerprint="data")
            for _ in optimizer.steps(data, scheduler=cycle):
                rates.append(round(optimizer.param_groups[0]["lr"], 4))
                (-model[0].sum()).backward()
                optimizer.step()
    return rates


def main(job, _, control):
    launch(job, 1, 1)
    print("with lr=2:", rates := launch(job, 2.0 if control else 2, 2))
    return max(rates) != 2


verdict.conclude(verdict.on_patient_cluster, main)
