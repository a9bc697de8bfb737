"""A feature that was removed comes back with another hash size, and the job takes it. Its ids then
find rows that were trained for others, and the rows beyond the new size make every later export
fail to load.

With --control the feature is not removed in between, and the other size is refused.
Kind: wrong answer
Needs: plain use
Promise: A79 (docs/pytorch-models.md: with strict=False, any other shape is "refused until `paceline
  table drop`")
Cause: python/paceline/torch/model/layout.py:growing_atoms strikes a removed table's shape from the
  description, and stored.py:rows can guess it only for an uploaded table with no expiry. So
  fit.py:_stored_shape takes the model's own. For the same cause, the new ids of a returning table
  that has grown and has expire_after get zeros, and not the module's rows.
"""

import uuid

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def make(size):
    model = nn.ModuleDict({"top": nn.Linear(2, 1)})
    if size:
        model["ad"] = nn.Embedding(size, 2, device="meta")
    return pt.convert(model, init=paceline.Normal(0.1)) if size else model


def train(job, size):
    model = make(size)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=0.1)
        optimizer = pt.Optimizer(sgd, model, worker, strict=False, run=uuid.uuid4().hex)
        for ids in optimizer.steps([torch.arange(200)]):
            model.top(model.ad(ids % size) if size else torch.ones(2)).mean().backward()
            optimizer.step()


def main(job, scratch, control):
    train(job, 100)
    train(job, 100 if control else 0)
    try:
        train(job, 64)
    except ValueError as error:
        print("refused:", error)
        return False
    print("the job has taken the hash size 64 for a table of 100 rows")
    paceline.export(scratch / "model.safetensors", job)
    try:
        pt.load(make(64), scratch / "model.safetensors")
    except ValueError as error:
        print("and its export does not load:", error)
    return True


verdict.conclude(verdict.on_patient_cluster, main)
