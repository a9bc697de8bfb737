"""`paceline lr 0.005` makes trainers that run at 0.01 train at 0.05, if the job's first script had
named 0.001. `status` shows 0.005.

Any later script with another rate than the first day's has this: the operator's rate is multiplied
by their ratio. In the control both days name 0.01.
Kind: wrong answer
Needs: plain use
Promise: O37, L38; docs/cli.md (`lr RATE` changes the learning rate); docs/runbook.md (if the loss
  rises, lower the rate with `paceline lr`)
Cause: python/paceline/torch/loop/groups.py:Groups.bind keeps the table's declared rate and sends
  lr_scale=10, and show_job_rates multiplies where it should replace.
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
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=lr), model, worker, run=f"{steps} steps"
        )
        for _ in optimizer.steps(range(steps)):
            before = model.weight.item()
            model.weight.sum().backward()
            optimizer.step()
            yield round(before - model.weight.item(), 4)


def main(job, _, control):
    print("day 1:", list(rates(job, 0.01 if control else 0.001, 3)))
    seen = []
    try:
        for rate in rates(job, 0.01, 30):
            seen.append(rate)
            if len(seen) == 3:
                paceline.set_lr(0.005, job)
    except ValueError as error:
        print("refused:", error)
        return True
    shown = [it["lr"] for it in paceline.status(job)["tables"] if it["name"] == "weight"]
    print(f"day 2 began at {seen[0]} and ended at {seen[-1]}. status shows {shown}")
    return seen[-1] != 0.005


verdict.conclude(verdict.on_cluster, main)
