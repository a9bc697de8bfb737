"""A lone worker edits its weights in every third batch, and that batch's step is dropped.

A decay before step() then counts twice. With --projection, a clamp after step() is not made on
the step that is saved.
"""

# Variants: --projection

import contextlib
import subprocess
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

PROJECTS = "--projection" in sys.argv


def script(job):
    model = nn.Linear(1, 1, bias=False)
    nn.init.ones_(model.weight)
    optimizer, editing = torch.optim.SGD(model.parameters(), lr=1), contextlib.nullcontext
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job, name="w"))
        editing = optimizer.editing
    has_fault = job and not CONTROL
    for (item,) in optimizer.steps(paceline.Pass("all", 6, 1)) if job else zip(range(6)):
        if item % 3 == 0 and not PROJECTS:
            with editing(), torch.no_grad():
                model.weight.mul_(0.5)
        optimizer.zero_grad()
        (-model.weight.sum()).backward()
        if has_fault and item == 3:
            has_fault = False
            subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
        optimizer.step()
        if item % 3 == 0 and PROJECTS:
            with editing(), torch.no_grad():
                model.weight.clamp_(max=1)
    return model.weight.item()


def main(job, *_):
    expected, seen = script(None), script(job)
    print(f"PyTorch: {expected}, Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
