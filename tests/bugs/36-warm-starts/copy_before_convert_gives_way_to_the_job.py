"""Weights that are copied in by hand before convert(), with no start=, give way to a trial run's,
and one line of the log says so. Nothing tells them from those of a restart that has no seed.

With --control they are copied after convert(), and that is refused.
Promise: docs/pytorch.md: Optimizer() loads the job, and a warm start gives start=
"""

import logging
from logging.handlers import BufferingHandler

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, model):
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), pt.convert(model), worker)
        return model.weight.item()


def main(job, _, control):
    logging.getLogger("paceline").addHandler(log := BufferingHandler(100))
    first = launch(job, torch.nn.Linear(1, 1, bias=False))
    model = torch.nn.Linear(1, 1, bias=False)
    (pt.convert(model) if control else model).weight.data.copy_(torch.full((1, 1), 7.0))
    try:
        weight = launch(job, model)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        verdict.need("start=NAME" in str(error), error)
        return not control
    lines = [it.getMessage() for it in log.buffer]
    print(f"the job began from {first}, the model has {weight}, and the log {lines}")
    return control or weight != first or len(lines) != 1 or "replace the model's" not in lines[0]


verdict.conclude(verdict.on_cluster, main)
