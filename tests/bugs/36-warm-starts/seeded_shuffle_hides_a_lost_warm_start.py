"""A fully seeded script's warm start through `.data` must not be lost in silence if it shuffles its
data with NumPy between convert() and Optimizer, and a trial run had less data.

With --control it does not shuffle.
Kind: lost data
Promise: docs/pytorch.md: a write after convert() needs start=
"""

import numpy as np
import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, value, examples, start):
    torch.manual_seed(0)
    np.random.seed(0)
    model = pt.convert(torch.nn.Linear(1, 1, bias=False))
    model.weight.data.copy_(torch.full((1, 1), value))
    if not verdict.CONTROL:
        np.random.permutation(examples)
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, start=start)
        return model.weight.item()


def main(job, *_):
    launch(job, 1.0, 100, "trial")
    try:
        weight = launch(job, 7.0, 1000, "")
    except paceline.InvalidArgument as error:
        print("refused:", error)
        verdict.need("start=NAME" in str(error), error)
        return False
    print("the script wrote 7, and the job has", weight)
    return weight != 7


verdict.conclude(verdict.on_cluster, main)
