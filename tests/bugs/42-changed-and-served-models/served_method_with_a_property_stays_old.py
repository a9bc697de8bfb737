"""A served model's predict() gets its weights through a property, such as a temperature or a
normalised weight. It must not stay at the old version. It is refused, and in snapshot() it has the
newest. --attach does the same with attach.

The control calls model(x).
Promise: docs/serving.md: a served model has weights only in a call or a snapshot
Kind: wrong answer
"""
# Variants: --attach

import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale, self.top = nn.Parameter(torch.ones(1)), nn.Linear(1, 1, bias=False)
        nn.init.ones_(self.top.weight)

    def forward(self, x):
        return self._forward_impl(x)

    def _forward_impl(self, x):
        return self.top(x * self.scale)

    def predict(self, x):
        return x * self.factor

    @property
    def factor(self):
        return self.scale * self.top.weight


def main(job, scratch, control):
    model, served, x = Model(), Model(), torch.ones(1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
        attaches = "--attach" in sys.argv
        reader = (pt.attach if attaches else pt.follow)(served, job)
        before = served(x).item()
        for _ in optimizer.steps([0]):
            (-model(x).sum()).backward()
            optimizer.step()
        after, saved_at = model(x).item(), time.monotonic()
    if not attaches:
        verdict.wait_until(lambda: reader.staleness < time.monotonic() - saved_at - 0.1, "fresh")
    method = served.predict
    try:
        got = (served(x) if control else method(x)).item()
    except paceline.Error as error:
        verdict.need("snapshot()" in str(error) and not control, str(error))
        with reader.snapshot():
            got = method(x).item()
    print(f"the old version gives {before}, the new one {after}, and the server {got}")
    return got != after


verdict.conclude(verdict.on_patient_cluster, main)
