"""After a second `paceline lr`, a restarted script that names the rate of the first one silently
trains at that old rate.

The job began at 0.1. The operator set 0.05, and the script was updated to name that, as the manual
allows. Then the operator sets 0.001. In the control the script still names 0.1.
Kind: wrong answer
Needs: ordinary fault
Promise: O37, L38; docs/cli.md (`lr`: a restarted script may name the old rate or the new, and
  trains at the new); docs/tables.md (Listing: or any of the last 31 rates)
Cause: python/paceline/torch/loop/groups.py:Groups.bind knows only the declared rate and the present
  one, and takes any other for a wish of the script's. Workers that were not restarted follow the
  operator.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def last_rate(job, lr, operator=None):
    """How far the last step has moved a weight whose gradient is 1."""
    model = nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=lr), model, worker)
        for step in optimizer.steps(range(30), resumes_itself=True):
            before = model.weight.item()
            model.weight.sum().backward()
            optimizer.step()
            if step == 2 and operator:
                paceline.set_lr(operator, job)
        return round(before - model.weight.item(), 4)


def main(job, _, control):
    named = 0.1 if control else 0.05
    verdict.need(last_rate(job, 0.1, operator=0.05) == 0.05, "the first change")
    verdict.need(last_rate(job, named, operator=0.001) == 0.001, "the second change")
    try:
        rate = last_rate(job, named)
    except ValueError as error:
        print("refused:", error)
        return True
    print("the script trained at 0.001, and after its restart at", rate)
    return rate != 0.001


verdict.conclude(verdict.on_cluster, main)
