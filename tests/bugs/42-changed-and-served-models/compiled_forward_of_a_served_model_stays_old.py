"""`predict = torch.compile(model.forward)` on an attached model must not serve the weights of the
attach for ever. It is refused, also once it has been compiled, and in snapshot() it has the newest.

The control compiles the model.
Promise: docs/serving.md: a served model has weights only in a call or a snapshot
Kind: wrong answer, in silence
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    model, served, x = nn.Sequential(nn.Linear(1, 1)), nn.Sequential(nn.Linear(1, 1)), torch.ones(1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
        reader = pt.attach(served, job)
        predict = torch.compile(served if control else served.forward, backend="eager")
        with reader.snapshot():
            predict(x)
        for _ in optimizer.steps([0]):
            model(x).backward()
            optimizer.step()
        due = model(x).item()
    try:
        got = predict(x).item()
    except Exception as error:  # The compiler wraps it in one of its own.
        verdict.need("snapshot()" in str(error) and not control, str(error))
        with reader.snapshot():
            got = predict(x).item()
    print("the job:", due, "the server:", got)
    return got != due


verdict.conclude(verdict.on_patient_cluster, main)
