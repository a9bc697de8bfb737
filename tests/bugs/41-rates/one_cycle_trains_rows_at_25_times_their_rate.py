"""Rows with their own optimizer= train at 25 times their rate if OneCycleLR is made above
pt.Optimizer, and rightly if below.

The group, the rows and max_lr all say 0.1, so the rows should follow the group exactly. They peak
at 2.5, with no error. With --from-zero the group is made with lr=0 and raised by hand between
loops, and the rows get a tenth of their rate.
Kind: wrong answer
Needs: plain use
Promise: A60 (docs/pytorch-models.md, Optimizers: "a scheduler multiplies their rate as it does
  their group's")
Cause: python/paceline/torch/loop/groups.py:Groups._group takes `initial_lr` as the group's base
  rate, which OneCycleLR sets to max_lr / div_factor (and it takes 1.0 for a rate of 0). bind()
  scales tables with their own optimizer by that base.
"""
# Variants: --from-zero

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

FROM_ZERO = "--from-zero" in sys.argv


def main(job, *_):
    model = nn.ModuleDict({"rows": nn.Embedding(1, 1), "dense": nn.Linear(1, 1, bias=False)})
    for parameter in model.parameters():
        nn.init.zeros_(parameter)
    pt.convert(model, optimizer=paceline.SGD(lr=0.1))
    sgd = torch.optim.SGD(model.parameters(), lr=0 if FROM_ZERO else 0.1)

    def one_cycle():
        return torch.optim.lr_scheduler.OneCycleLR(sgd, 0.1, total_steps=20, cycle_momentum=False)

    try:
        with paceline.connect(job) as worker:
            scheduler = None if verdict.CONTROL or FROM_ZERO else one_cycle()
            optimizer = pt.Optimizer(sgd, model, worker)
            if FROM_ZERO:
                optimizer.param_groups[0]["lr"] = 0.1
            else:
                scheduler = scheduler or one_cycle()
            for _ in optimizer.steps(range(20), scheduler=scheduler):  # Each gradient is -1.
                (-model.rows(torch.tensor([0])) - model.dense(torch.ones(1))).sum().backward()
                optimizer.step()
            rows, dense = model.rows.weight.item(), model.dense.weight.item()
    except ValueError as error:
        print("refused:", error)
        return False
    print(f"sum of the rates: {dense:.4f} for the group, {rows:.4f} for the rows")
    return abs(rows / dense - 1) > 1e-3


verdict.conclude(verdict.on_cluster, main)
