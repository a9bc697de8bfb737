"""A write through a slice of a table, which was taken above the loop, changes nothing, and raises
no error.

With --unused, the script calls zero_grad(set_to_none=False), and momentum still passes over a layer
that a batch leaves out. With --control the slice is taken just before the write, and close()
refuses the change.
Kind: wrong answer (the write is lost)
Needs: plain use
Promise: A1 and A2 (docs/pytorch.md, first lines): PyTorch's result, or an error. Rule 5 says that
  what a table gives is a copy.
Cause: a slice of a table is a plain, writable copy (python/paceline/torch/tables/table.py), which
  nothing watches once the model has moved on. For --unused, step() sets every gradient to None
  (python/paceline/torch/loop/optimizer.py). Both from the documents.
"""
# Variants: --unused

import sys

import torch

import paceline
import paceline.torch as pt

import verdict

UNUSED = "--unused" in sys.argv and not verdict.CONTROL


def run(worker):
    model = torch.nn.ModuleDict(
        {
            "rows": torch.nn.Embedding(4, 1, _weight=torch.ones(4, 1)),
            "head": torch.nn.Linear(1, 1, bias=False),
        }
    )
    torch.nn.init.zeros_(model.head.weight)
    if worker:
        pt.convert(model)
    optimizer = torch.optim.SGD(
        [{"params": model.rows.parameters()}, {"params": model.head.parameters(), "momentum": 0.5}],
        lr=1,
    )
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
    special = model.rows.weight.data[:2]
    for index in optimizer.steps(range(4)) if worker else range(4):
        optimizer.zero_grad(set_to_none=not UNUSED)
        (
            -model.rows(torch.arange(4)).sum() - (model.head.weight.sum() if index == 0 else 0)
        ).backward()
        optimizer.step()
    if not UNUSED:
        (model.rows.weight.data[:2] if verdict.CONTROL else special).zero_()
    return model.rows(torch.arange(4)).flatten().tolist(), model.head.weight.item()


def main(job, scratch, control):
    try:
        with paceline.connect(job) as worker:
            got = run(worker)
    except (paceline.InvalidArgument, RuntimeError) as error:
        verdict.need(any(it in str(error) for it in ("editing", "set_to_none")), error)
        print("refused:", error)
        return False
    print(f"PyTorch: {run(None)}; the job: {got}")
    return got != run(None)


verdict.conclude(verdict.on_cluster, main)
