"""`target.load_state_dict(online.state_dict())` between two meta tables of one model leaves them
different, in every row that is not yet trained. Nothing says so.

A target network or a momentum encoder does that. It happens before the optimizer at any size, and
in an edit (--edit) over 2**28 weights. With --wrap, a vast table that is loaded from a state_dict()
and put inside a larger model predicts otherwise once Optimizer has started a new job from it. The
control makes the tables on the CPU.
Kind: wrong answer
Needs: plain use
Promise: A1, A21 (docs/pytorch.md: the job starts from the model that rank 0 gives); A76
  (docs/pytorch-models.md: such a table can be cloned, saved and loaded)
Cause: a table's name seeds its untrained rows. python/paceline/torch/tables/rows.py:Rows.load takes
  the source's name for that, but model/inventory.py:Converted.table renames it again. In an edit,
  Rows.load compares only the initializers.
"""

# Variants: --edit --wrap
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

ids = torch.arange(100)


def tower():
    if verdict.CONTROL:
        return pt.convert(nn.Sequential(nn.Embedding(1000, 4)))
    return pt.convert(nn.Sequential(nn.Embedding(10**9, 4, device="meta")), init=paceline.Normal(1))


def wrap(model, worker):
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker, run="day")


def train(model, optimizer):
    for batch in optimizer.steps([ids[:10]] * 3):
        model(batch).sum().backward()
        optimizer.step()


def pair(worker):
    online, target = tower(), tower()
    if "--wrap" in sys.argv:
        train(online, wrap(online, worker))
        target.load_state_dict(online.state_dict())
        before = target(ids)
        with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as other:
            wrap(nn.ModuleDict({"backbone": target, "head": nn.Linear(4, 1)}), other)
            return before, target(ids)
    if "--edit" not in sys.argv:
        target.load_state_dict(online.state_dict())
    optimizer = wrap(nn.ModuleDict({"online": online, "target": target}), worker)
    if "--edit" in sys.argv:
        train(online, optimizer)
        with optimizer.editing("copy"):
            target.load_state_dict(online.state_dict())
    return online(ids), target(ids)


def main(job, *_):
    try:
        one, other = pair(paceline.connect(job))
    except (ValueError, RuntimeError) as error:  # load_state_dict() wraps it in the latter.
        print("refused:", error)
        verdict.need("a copy of" in str(error) or "names=" in str(error), error)
        return False
    differing = int((one != other).any(1).sum())
    print(f"{differing} of 100 rows differ, by up to {(one - other).abs().max().item():.2f}")
    return differing > 0


verdict.conclude(verdict.on_cluster, main)
