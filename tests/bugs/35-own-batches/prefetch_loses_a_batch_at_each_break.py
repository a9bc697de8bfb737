"""With prefetch=, each break from a loop over a stream loses the batch that was drawn early. It is
never trained, and nothing says so.

The script trains ten steps of one iterator, leaves the loop at the end of a step to validate, and
goes on with the same iterator.
Kind: lost data
Needs: plain use
Promise: A1 and A12 (docs/pytorch.md, rule 1: "Leave a loop over your own batches at the end of a
  step")
Cause: python/paceline/_loops.py:BatchLoop.upcoming draws the next step's batches into the loop's
  own queue, which goes with the loop. python/paceline/torch/loop/loops.py:Loops.close neither keeps
  them nor raises.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def main(job, *_):
    model = pt.convert(nn.Embedding(100, 1, _weight=torch.zeros(100, 1)))
    stream = (torch.tensor([item]) for item in range(100))
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            batches = optimizer.steps(stream, prefetch=not verdict.CONTROL)
            for _ in range(11):
                for count, ids in enumerate(batches, 1):
                    (-model(ids).sum()).backward()  # A row counts how often its item was trained.
                    optimizer.step()
                    if count == 10:
                        break
            untrained = (model.weight.flatten() == 0).nonzero().flatten().tolist()
    except paceline.StepDropped as error:
        print("refused:", error)
        return False
    print("items that were never trained:", untrained)
    return bool(untrained)


verdict.conclude(verdict.on_cluster, main)
