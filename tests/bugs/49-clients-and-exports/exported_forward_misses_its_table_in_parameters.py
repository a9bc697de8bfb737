"""While a loaded model is exported, its forward does not find the table among its parameters.

So `next(self.tower.parameters()).device` raises StopIteration, if the tower has only tables. With
--penalty the forward sums over parameters(), and the program silently gives another result than the
model. With --control the forward does neither.

Kind: crash, or wrong answer, and a regression: d573471f exports both rightly
Needs: plain use (a meta table with an expiry, which stays a table after load)
Promise: docs/serving.md (PyTorch models): load is for "Serving with no cluster, torch.export"
Cause: _hide_tables in python/paceline/torch/tables/programs.py takes the table out of _parameters
  for the whole export, and not only while PyTorch collects the program's parameters.
"""

# Variants: --penalty

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.tower, self.head = nn.Embedding(50, 4, device="meta"), nn.Linear(4, 1)

    def forward(self, ids):
        if verdict.CONTROL:
            return self.head(self.tower(ids))
        if "--penalty" in sys.argv:
            return self.head(self.tower(ids)) + sum(it.square().sum() for it in self.parameters())
        return self.head(self.tower(ids.to(next(self.tower.parameters()).device)))


def make():
    return pt.convert(Model(), init=paceline.Normal(0.1), expire_after=1000)


def main(job, folder, _):
    model, served, ids = make(), make(), torch.arange(8)
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
    paceline.export(folder / "model", job)
    pt.load(served, folder / "model")
    wanted = served(ids)
    try:
        found = torch.export.export(served, (ids,)).module()(ids)
    except StopIteration:
        print("torch.export raised StopIteration")
        return True
    print("the program differs from the model by", (found - wanted).abs().max().item())
    return not torch.allclose(found, wanted)


verdict.conclude(verdict.on_patient_cluster, main)
