"""With `bits=32`, on a local cluster, steps compute on rounded weights once the model has 256 KB: a
bias of 12345 reads as 12352.

The bias is one value, which even `auto` leaves exact. It is fitted to a target of 12345, where it
starts. With --control, preview=False.
Kind: wrong answer
Needs: plain use
Promise: A89 (docs/pytorch-models.md, Speed) and docs/rounding.md: "bits=32  # Every step is exact",
  "a cluster from `paceline up` stays exact", and small tables stay exact. One later sentence there,
  and one in docs/modes.md, say otherwise of previews.
Cause: src/core/model/preview.cc:PreviewOf narrows the whole preview by its total size
  (IsWorthNarrowing), whatever the table and the readers' bits.
"""

import time

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, rank, worst):
    model = torch.nn.Linear(70_000, 1)
    torch.nn.init.constant_(model.bias, 12345)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=0.1),
            model,
            worker,
            rank=rank,
            workers=2,
            bits=32,
            preview=not verdict.CONTROL,
        )
        for _ in optimizer.steps(range(100)):
            error = model(torch.zeros(70_000)) - 12345
            worst[rank] = max(worst[rank], abs(error.item()))
            optimizer.backward(error.square(), 1)
            time.sleep(0.02)
            optimizer.step()


def main():
    worst = forks.mp.Array("d", 2)
    with paceline.local_cluster(1, min_workers=2) as job:
        forks.finish(*[forks.start(train, job, rank, worst) for rank in (0, 1)])
        bias = paceline.observe(job).read({"bias": None})["bias"].item()
    print(
        f"PyTorch: no error, and the bias stays 12345. Here: errors of up to {max(worst)}, and it "
        f"ends at {bias}"
    )
    return max(worst) > 0


verdict.conclude(main)
