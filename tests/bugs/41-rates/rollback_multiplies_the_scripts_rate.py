"""A rollback past `paceline lr` makes a running trainer go from its rate of 0.05 to 5, though
nobody ever named more than 0.1.

The job began at 0.1. On a bad day the operator sets 0.001, then 0.05 for trainers that name
that, and then the day is rolled back. The control leaves out `paceline lr`.
Kind: wrong answer
Needs: ordinary fault
Promise: A1 (docs/pytorch.md: the result of one process, through rollbacks); docs/checkpoints.md
  (Rolling back: learning rates go back)
Cause: python/paceline/torch/loop/groups.py:Groups.bind turns a script's own rate into a fixed
  lr_scale against the table's rate of that moment (0.05 / 0.001), and tunings() keeps it when the
  table's rate goes back.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def rates(job, lr, steps):
    """Yields how far each step has moved a weight whose gradient is 1."""
    model = nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=lr), model, worker)
        for _ in optimizer.steps(paceline.Pass(f"at {lr}", steps, 1)):
            before = model.weight.item()
            model.weight.sum().backward()
            optimizer.step()
            yield round(before - model.weight.item(), 4)


def main(job, folder, control):
    print("day 1:", list(rates(job, 0.1, 3)))
    paceline.checkpoint(folder / "saved", job)
    if not control:
        paceline.set_lr(0.001, job)
        paceline.set_lr(0.05, job)
    seen = []
    try:
        for rate in rates(job, 0.05, 12):
            seen.append(rate)
            if len(seen) == 9:
                paceline.restore(folder / "saved", job, replace=True)
    except (paceline.RolledBack, ValueError) as error:
        print("refused:", error)
    print("day 2:", seen[:9], "and after the rollback:", seen[9:])
    verdict.need(len(seen) >= 9, "day 2 trains")
    return max(seen) > 0.11


verdict.conclude(verdict.on_cluster, main)
