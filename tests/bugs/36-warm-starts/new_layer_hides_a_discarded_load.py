"""A script that loads weights into an old job's model is refused, since the load would be lost. If
the model also has a new layer or a grown vocabulary, the load is lost in silence.

So "load best.pt, add a head, go on with strict=False" trains on the job's last weights and not on
the loaded ones. The log names only the new layer. The control adds no layer, and is refused.
Kind: lost data
Needs: plain use
Promise: A22 (docs/pytorch.md, The start: a load without start= is refused if other weights have
  started the job, where it can be seen, as after convert)
Cause: python/paceline/torch/state/start.py:Start._grow takes the script's digest of loads as the
  job's whenever a table is new, though the load also covers old tables.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def fresh(*more):
    return pt.convert(nn.Sequential(nn.Embedding(10, 4), nn.Linear(4, 1), *more))


def wrap(model, worker):
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker, strict=False)


def main(job, _, control):
    torch.manual_seed(0)
    with paceline.connect(job) as worker:
        optimizer = wrap(model := fresh(), worker)
        for target in 1, -1:  # The second epoch spoils the model.
            best = model.state_dict()
            for ids in optimizer.steps([torch.arange(10)] * 30):
                (model(ids) - target).square().mean().backward()
                optimizer.step()
    model = fresh() if control else fresh(nn.Linear(1, 1))
    model.load_state_dict(best, strict=False)
    with paceline.connect(job) as worker:
        try:
            wrap(model, worker)
        except ValueError as error:
            print("refused:", error)
            return False
        now = model.state_dict()
    off = {name: round((it - now[name]).abs().max().item(), 3) for name, it in best.items()}
    print("accepted, and off from what was loaded by", off)
    return max(off.values()) > 0


verdict.conclude(verdict.on_cluster, main)
