"""A script assigns `model.forward` after attach(), here to add a sigmoid. When the model is
attached again, as to the next day's job, the assigned forward is gone, and it serves logits with no
error.

The control assigns before the first attach.
Promise: a program that follows 0.8.0's manual keeps working
Cause: every served model's forward has a stand-in. _Around.remove() pops whatever
the module has under that name, also if that is no longer the stand-in.
Kind: wrong answer, in silence
"""

import types

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def add_sigmoid(model):
    model.forward = types.MethodType(lambda it, x: nn.Sequential.forward(it, x).sigmoid(), model)


def main(job, _, control):
    model, served, x = nn.Sequential(nn.Linear(1, 1)), nn.Sequential(nn.Linear(1, 1)), torch.ones(1)
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    if control:
        add_sigmoid(served)
    pt.attach(served, job)
    if not control:
        add_sigmoid(served)
    before = served(x).item()
    pt.attach(served, job)
    print("before:", before, "after:", after := served(x).item())
    return before != after


verdict.conclude(verdict.on_patient_cluster, main)
