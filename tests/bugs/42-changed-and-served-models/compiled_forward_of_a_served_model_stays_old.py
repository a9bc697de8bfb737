"""`predict = torch.compile(model.forward)` on an attached model serves the weights of the attach
for ever, with no error. The control compiles the model.

Promise: docs/serving.md: "`model.forward(x)` is a call too"
Cause: forward is wrapped with Calls._call_part, which lets anything pass while it is compiled. The
hook that refuses a compiled GraphModule is not run by forward.
Kind: wrong answer, in silence
"""
# Open: wrong answer.

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    model, served, x = nn.Sequential(nn.Linear(1, 1)), nn.Sequential(nn.Linear(1, 1)), torch.ones(1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
        pt.attach(served, job)
        predict = torch.compile(served if control else served.forward, backend="eager")
        predict(x)
        for _ in optimizer.steps([0]):
            model(x).backward()
            optimizer.step()
        due = model(x).item()
    print("the job:", due, "the server:", got := predict(x).item())
    return got != due


verdict.conclude(verdict.on_patient_cluster, main)
