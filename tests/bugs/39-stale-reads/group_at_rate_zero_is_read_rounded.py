"""Off loopback, by default, a table that is frozen by a parameter group with lr=0 is read in 16
bits, though it has never had a rate above 0.

Its stored 12345 reaches the model as 12352. Previews are off. The control freezes it by
requires_grad_(False) as well.
Kind: wrong answer
Needs: plain use
Promise: T31 (docs/rounding.md: auto rounds a read only if this worker has already pushed to the
  table at a rate above 0)
Cause: src/client/step.cc:Step::push calls RoundingPolicy::MarkPush, which asks for `table.lr > 0`,
  before ApplyTunings has set that rate.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import rig
import verdict


def script(rank, rounded):
    data = nn.Embedding(10, 16, _weight=torch.full((10, 16), 12345.0))
    model = pt.convert(nn.Sequential(data, nn.Linear(16, 1)))
    data.requires_grad_(not verdict.CONTROL)
    groups = [{"params": model[1].parameters()}, {"params": data.parameters(), "lr": 0}]
    with paceline.connect("workers") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(groups, lr=1e-9),
            model,
            worker,
            rank=rank,
            workers=2,
            resume=False,
            preview=False,
            bits="auto",
        )
        for _ in optimizer.epochs("day", 1):
            for ids in optimizer.steps([torch.arange(10)] * 50):
                rows = data(ids)
                rounded[rank] += bool((rows != 12345).any())
                optimizer.backward(model[1](rows).mean(), 1)
                time.sleep(0.01)
                optimizer.step()
        print(
            f"rank {rank} last read {rows[0, 0].item()}, and the job has {data.weight[0, 0].item()}"
        )


def main():
    rig.Rig(machines=0, disk="512m")
    rig.sh("ip address add 10.9.0.200/24 dev switch")
    rounded = forks.mp.Array("i", 2)
    forks.finish(*[forks.start(script, rank, rounded) for rank in range(2)])
    print("steps of 50 with rounded rows:", list(rounded))
    return any(rounded)


verdict.conclude(main)
