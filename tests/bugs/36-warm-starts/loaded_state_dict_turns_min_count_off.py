"""A warm start by load_state_dict admits every id of a meta table with min_count, so the new job
trains ids that it has seen only once.

All untrained rows are stored too. The control makes the same warm start from an export, with
pt.load.
Kind: wrong answer
Needs: plain use
Promise: A67 (docs/pytorch-models.md, Converting: min_count works on the meta device;
  docs/tables.md)
Cause: python/paceline/torch/tables/rows.py:Rows.load_whole means to leave out the rows that are
  still as drawn. But the name seeds those, and the table is still called "weight" until it meets a
  job (convert.py:_take_over_meta), so every row looks trained.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def fresh():
    model = nn.ModuleDict({"user": nn.Embedding(10_000, 4, device="meta")})
    return pt.convert(model, init=paceline.Normal(0.01), min_count=5)


def train(model, worker, batches):
    optimizer = pt.Optimizer(
        torch.optim.SGD(model.parameters(), lr=1), model, worker, start="day 1"
    )
    for batch in optimizer.steps(batches):
        model.user(batch).sum().backward()
        optimizer.step()
    return model.state_dict()


def main(job, folder, control):
    with paceline.connect(job) as worker:
        first = train(fresh(), worker, [torch.arange(10)] * 10)
        paceline.export(folder / "export", job)
    model = fresh()
    with paceline.local_cluster(1, replicas=1) as new, paceline.connect(new) as worker:
        try:
            pt.load(model, folder / "export") if control else model.load_state_dict(first)
            second = train(model, worker, [torch.arange(100, 200)])
        except ValueError as error:
            print("refused:", error)
            return False
        with paceline.observe(new).snapshot() as snapshot:
            stored = len(snapshot.keys("user.weight"))
    moved = int((first["user.weight"] != second["user.weight"]).any(1).sum())
    print(
        f"the first job had 10 rows, the second has {stored}. {moved} of 100 ids that came once "
        f"were trained"
    )
    return moved > 0


verdict.conclude(verdict.on_cluster, main)
