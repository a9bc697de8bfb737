"""convert(model, exclude=[...]) on a model that was converted before keeps the table sparse, and
says nothing. Under momentum it then trains otherwise than in PyTorch.

The control gives both options in one call.
Kind: wrong answer
Needs: plain use
Promise: A69, A42 (docs/pytorch-models.md, Converting: excluded modules stay dense, and a second
  call changes what it names)
Cause: python/paceline/torch/tables/convert.py:convert sets _is_excluded but leaves _conversion, and
  is_excluded() then says no.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def train(worker):
    torch.manual_seed(0)
    model = nn.ModuleDict({"user": nn.Embedding(10, 4), "country": nn.Embedding(10, 4)})
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    batches = list(torch.arange(10).view(5, 2))
    if worker:
        if verdict.CONTROL:
            pt.convert(model, sparse_updates=True, exclude=["country"])
        else:
            pt.convert(pt.convert(model, sparse_updates=True), exclude=["country"])
        optimizer = pt.Optimizer(optimizer, model, worker)
        batches = optimizer.steps(batches)
    for ids in batches:
        optimizer.zero_grad()
        (model.user(ids).sum() + model.country(ids).sum()).backward()
        optimizer.step()
    return model.state_dict()["country.weight"]


def main(job, *_):
    try:
        got = train(paceline.connect(job))
    except ValueError as error:
        print("refused:", error)
        return False
    off = (got - train(None)).abs().max().item()
    print(f"the excluded table is off from PyTorch by {off:.4f}")
    return off > 1e-4


verdict.conclude(verdict.on_cluster, main)
