"""torch.export.save crashes for a loaded model whose meta table has min_count or expire_after and
at most 2**28 weights, so its program cannot reach another process.

The error is "Attempted to access the data pointer on an invalid python storage". The control's
table has 10**10 rows, and is saved and run.
Kind: crash
Needs: plain use
Promise: V29 (docs/serving.md, PyTorch models: such a table's exported program runs in a process
  that imports paceline.torch)
Cause: python/paceline/torch/tables/tracing.py:make_traceable leaves the Table, which has no memory,
  among the program's parameters. Probably tables/table.py:Table._apply_as_first makes the
  difference, by giving the whole table for detach() if it is small.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def make():
    table = nn.Embedding(10**10 if verdict.CONTROL else 10**6, 4, device="meta")
    return pt.convert(nn.Sequential(table, nn.Linear(4, 1)), init=paceline.Normal(0.1), min_count=2)


def main(job, folder, _):
    model, served, ids = make(), make(), torch.arange(8)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
        for batch in optimizer.steps([ids[:4]] * 5):
            model(batch).square().mean().backward()
            optimizer.step()
        wanted = model(ids)
    paceline.export(folder / "model", job)
    pt.load(served, folder / "model")
    program = torch.export.export(served, (ids,))
    try:
        torch.export.save(program, folder / "model.pt2")
    except RuntimeError as error:
        print("torch.export.save:", error)
        return True
    return not torch.allclose(torch.export.load(folder / "model.pt2").module()(ids), wanted)


verdict.conclude(verdict.on_cluster, main)
