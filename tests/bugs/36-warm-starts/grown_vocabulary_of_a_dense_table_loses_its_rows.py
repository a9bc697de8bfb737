"""The vocabulary of an embedding that is kept dense with exclude= cannot grow. Optimizer refuses it
and advises load(strict=False), which then takes none of its trained rows.

load() returns the same mismatched_keys as where it has taken them. Tied output layers and exact
Adam both need exclude=. The control converts the table.
Kind: broken promise
Needs: plain use
Promise: A79 (docs/pytorch-models.md, Changing the model: in a grown vocabulary only the new ids get
  the module's rows, for Optimizer and load)
Cause: python/paceline/torch/model/fit.py:compare sets `grown` only for a sparse table.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def fresh(rows):
    model = nn.ModuleDict({"item": nn.Embedding(rows, 4)})
    return pt.convert(model, exclude=[] if verdict.CONTROL else ["item"])


def wrap(model, worker):
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, strict=False)


def main(job, folder, _):
    with paceline.connect(job) as worker:
        optimizer = wrap(model := fresh(100), worker)
        for ids in optimizer.steps([torch.arange(100)] * 3):
            model.item(ids).sum().backward()
            optimizer.step()
        trained = model.state_dict()["item.weight"]
        paceline.export(folder / "export", job)
    kept = []
    with paceline.connect(job) as worker:
        for use in (
            lambda it: pt.load(it, folder / "export", strict=False),
            lambda it: wrap(it, worker).skipped,
        ):
            try:
                print(use(model := fresh(110)))
            except ValueError as error:
                print("refused:", error)
            else:
                kept.append(int((model.state_dict()["item.weight"][:100] == trained).all(1).sum()))
                print(f"the model has {kept[-1]} of the 100 trained rows")
    return any(it < 100 for it in kept)


verdict.conclude(verdict.on_cluster, main)
