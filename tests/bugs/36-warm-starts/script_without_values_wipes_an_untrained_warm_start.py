"""One script gives a job its pretrained rows with values=. The next gives none, as the manual
allows, and its rank 0 silently resets them all to random ones.

That is a script that only uploads, or a rank 0 that restarts before the job's first step. With
--load, the weights are loaded and named exactly as in the manual's listing, and the second script
gives the same start= and loads nothing. They are replaced too, and the job still says that it began
from that name. The control takes one step, at a tiny rate, in the first script.
Kind: lost data
Needs: plain use
Promise: A68 (docs/pytorch-models.md, Converting: a later script may give the same values or none);
  A21, A22 (docs/pytorch.md: a warm start is never lost, a restarted script need load nothing)
Cause: python/paceline/torch/state/start.py:Start._withdraw guards only a load that was seen after
  convert. It looks neither at the stored checksums of values=, nor at the start's name.
"""

# Variants: --load
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

LOAD = "--load" in sys.argv
ids, pretrained = torch.arange(100), torch.full((100, 4), 7.0)


def script(job, is_first, steps):
    if LOAD:
        model = nn.Sequential(nn.Embedding(100, 4))
        if is_first:
            model.load_state_dict({"0.weight": pretrained})
        pt.convert(model)
    else:
        model = nn.Sequential(nn.Embedding(10**9, 4, device="meta"))
        pt.convert(
            model,
            init=paceline.Normal(0.01),
            values={"0": [(ids, pretrained)]} if is_first else None,
        )
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1e-6)
        optimizer = pt.Optimizer(sgd, model, worker, rank=0, start="monday.pt" if LOAD else "")
        for batch in optimizer.steps([ids] * steps):
            model(batch).mean().backward()
            optimizer.step()
        return model(ids).detach()


def main(job, _, control):
    verdict.need(
        torch.allclose(script(job, True, int(control)), pretrained), "the job has the rows"
    )
    try:
        rows = script(job, False, 1)
    except ValueError as error:
        print("refused:", error)
        return False
    lost = int(((rows - pretrained).abs() > 0.01).any(1).sum())
    print(f"{lost} of 100 pretrained rows are lost. Row 0 is {rows[0].tolist()}")
    return lost > 0


verdict.conclude(verdict.on_cluster, main)
