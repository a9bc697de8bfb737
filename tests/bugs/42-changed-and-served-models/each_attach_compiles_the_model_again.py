"""A served model has `model.forward = torch.compile(model.forward, fullgraph=True)`, and a part of
the script's own class. It must not be compiled anew after each attach, since after the ninth every
call would fail with FailOnRecompileLimitHit.

With --after the forward is assigned after a first attach. The control attaches once.
Kind: needless error
Needs: plain use
Promise: a program that follows 0.8.0's manual keeps working
"""
# Variants: --after

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


class Part(nn.Module):
    def __init__(self, inner):
        super().__init__()
        self.inner = inner

    def forward(self, x):
        return self.inner(x).relu()


def main(job, _, control):
    model, served = (Part(Part(nn.Linear(1, 1))) for _ in range(2))
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    if "--after" in sys.argv:
        pt.attach(served, job)
    served.forward = torch.compile(served.forward, backend="eager", fullgraph=True)
    for count in range(12):
        if not (control and count):
            pt.attach(served, job)
        try:
            served(torch.ones(1))
        except torch._dynamo.exc.FailOnRecompileLimitHit:
            print("it fails after attach", count + 1)
            return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
