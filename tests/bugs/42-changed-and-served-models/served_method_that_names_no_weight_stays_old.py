"""A served model's predict() hands the model to a function, which reads a parameter. It must not
stay at the version of the last call. It is refused, and in snapshot() it has the newest.

The control calls model(x).
Promise: docs/serving.md: a served model has weights only in a call or a snapshot
Kind: wrong answer
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def scaled(model, x):
    return x * model.scale


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale = nn.Parameter(torch.ones(1))

    def forward(self, x):
        return scaled(self, x)

    def predict(self, x):
        return scaled(self, x)


def main(job, scratch, control):
    model, served, x = Model(), Model(), torch.ones(1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
        reader = pt.attach(served, job)
        for _ in optimizer.steps([0]):
            (-model(x).sum()).backward()
            optimizer.step()
    try:
        got = (served(x) if control else served.predict(x)).item()
    except paceline.Error as error:
        verdict.need("snapshot()" in str(error) and not control, str(error))
        with reader.snapshot():
            got = served.predict(x).item()
    print("the job: 2.0; the server:", got)
    return got != 2


verdict.conclude(verdict.on_patient_cluster, main)
