"""An embedding that a job began as dense, and that a later script converts with optimizer=,
silently stops training.

The manual lets rows with their own optimizer= stay out of the torch optimizer's groups. With
--in-group the table is trained, but by the group's formula and rate. expire_after is dropped too.
The control converts it from the first script on.
Kind: wrong answer
Needs: plain use
Promise: A60 (docs/pytorch-models.md, Optimizers: rows with their own optimizer= keep that formula);
  A2
Cause: python/paceline/torch/model/inventory.py:take_inventory keeps the table dense, as it is
  stored, and discards its Conversion without a word.
"""

# Variants: --in-group
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def script(job, is_converted):
    """How far one step with a gradient of 1 moves the rows."""
    model = nn.ModuleDict({"user": nn.Embedding(10, 4), "top": nn.Linear(4, 1)})
    if is_converted:
        pt.convert(model, optimizer=paceline.SGD(lr=1))
    else:
        pt.convert(model, exclude=["user"])
    trained = model.top if is_converted and "--in-group" not in sys.argv else model
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(trained.parameters(), lr=0.01), model, worker)
        before = model.state_dict()["user.weight"]
        for ids in optimizer.steps([torch.arange(10)]):
            (model.user(ids).sum() + model.top.bias.sum()).backward()
            optimizer.step()
        return (before - model.state_dict()["user.weight"]).mean().item()


def main(job, _, control):
    script(job, control)
    try:
        moved = script(job, True)
    except ValueError as error:
        print("refused:", error)
        return False
    print(f"at a rate of 1, the rows moved by {moved:.4f}")
    return abs(moved - 1) > 1e-3


verdict.conclude(verdict.on_cluster, main)
