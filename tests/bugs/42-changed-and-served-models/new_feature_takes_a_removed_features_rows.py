"""If a model loses `embedding` and gains `geo.embedding` of the same width, the new feature
silently starts from the removed one's rows, and .skipped is empty.

All other names are unchanged, so the model is in no new wrapper. In the control the new feature is
`geo.rows`, and is refused until names= says what is meant.
Kind: wrong answer
Needs: rare
Promise: A79 (docs/pytorch-models.md, Changing the model: a new layer or feature starts from the
  model's values, and one that the model lacks is left in the job)
Cause: python/paceline/torch/model/names.py:_rewrapped takes a prefix for a wrapper even though the
  model's other names match without it.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def train(job, model, table, **options):
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=0.1)
        optimizer = pt.Optimizer(sgd, pt.convert(model), worker, **options)
        start = table.weight.detach().clone()
        for ids in optimizer.steps([torch.arange(9)]):
            model.top(table(ids)).sum().backward()
            optimizer.step()
        print(optimizer.skipped)
        return start


def main(job, _, control):
    user, geo = nn.Embedding(100, 4), nn.Embedding(100, 4)
    train(job, nn.ModuleDict({"embedding": user, "top": nn.Linear(4, 1)}), user)
    own, part = (
        geo.weight.detach().clone(),
        nn.ModuleDict({"rows" if control else "embedding": geo}),
    )
    try:
        start = train(job, nn.ModuleDict({"geo": part, "top": nn.Linear(4, 1)}), geo, strict=False)
    except ValueError as error:
        print("refused:", error)
        return False
    print("the new feature starts off from its own values by", (start - own).abs().max().item())
    return not start.equal(own)


verdict.conclude(verdict.on_cluster, main)
