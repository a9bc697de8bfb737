"""A served model's predict() hands the model to a function, which reads a parameter. It stays at
the version of the last call, with no error.

The control calls model(x).
Promise: docs/serving.md: a served model is kept fresh
Cause: only a method that names a weight, layer or property begins at the newest version.
Kind: wrong answer
"""
# Open: to move on in every method would fail a collate method in a DataLoader's processes.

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
        pt.attach(served, job)
        for _ in optimizer.steps([0]):
            (-model(x).sum()).backward()
            optimizer.step()
    got = (served(x) if control else served.predict(x)).item()
    print("the job: 2.0; the server:", got)
    return got != 2


verdict.conclude(verdict.on_patient_cluster, main)
