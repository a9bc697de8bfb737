"""Two served models share a part, and a server attaches both again now and then, as to each new
job. After about 100 rounds every call raises RecursionError.

The control's models share nothing.
Kind: needless error
Needs: plain use
Promise: a program that follows 0.8.0's manual keeps working
Cause: _Around.remove() leaves a stand-in that another link has wrapped. The next
  link wraps both, so the chain around the part's methods grows with each attach.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


class Part(nn.Linear):
    def forward(self, x):
        return super().forward(x).relu()


def main(job, _, control):
    model, one, other = (nn.Sequential(Part(1, 1), nn.Linear(1, 1)) for _ in range(3))
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    if not control:
        other[0] = one[0]
    for count in range(200):
        try:
            for served in one, other:
                pt.attach(served, job)
                served(torch.ones(1))
        except RecursionError:
            print("RecursionError in round", count)
            return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
