"""A table that is frozen between a batch's forward pass and its backward() is trained all the same.
Dense layers stay still, as in PyTorch.

Scripts that alternate between two parts of a model do that. The control freezes before the forward
pass.
Kind: wrong answer
Needs: plain use
Promise: A6 (docs/pytorch.md, Porting a script: freezing works as in PyTorch)
Cause: python/paceline/torch/tables/lookups.py:_Track.backward keeps the rows' gradient without
  asking whether the weight still requires one.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def train(worker):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(3, 2), nn.Linear(2, 2), nn.Linear(2, 1))
    optimizer, batches = torch.optim.SGD(model.parameters(), lr=0.1), [torch.arange(3)] * 10
    if worker:
        optimizer = pt.Optimizer(optimizer, pt.convert(model), worker)
        batches = optimizer.steps(batches)
    for ids in batches:
        optimizer.zero_grad()
        model[:2].requires_grad_(not verdict.CONTROL)
        loss = (model(ids) - 1).square().mean()
        model[:2].requires_grad_(False)
        loss.backward()
        optimizer.step()
    return model.state_dict()


def main(job, *_):
    try:
        with paceline.connect(job) as worker:
            got = train(worker)
    except ValueError as error:
        print("refused:", error)
        return False
    off = {name: round((it - got[name]).abs().max().item(), 5) for name, it in train(None).items()}
    print("off from PyTorch by", off)
    return max(off.values()) > 1e-4


verdict.conclude(verdict.on_cluster, main)
