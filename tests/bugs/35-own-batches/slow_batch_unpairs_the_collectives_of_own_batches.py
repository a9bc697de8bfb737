"""Ranks with equal numbers of their own batches log the loss by all_reduce in every tenth. One
batch that takes 2 s is handed out twice, so their collectives no longer pair.

The slow rank's extra all_reduce meets the other's all_reduce of the validation loss, which silently
comes out wrong, and its next one never returns. The refusal of a collective in a pass's loop
advises just this: "Or give each rank its own batches". The control has no slow batch.
Kind: wrong answer
Needs: ordinary fault
Promise: A2, A5 (docs/pytorch.md, Porting a script: only a pass's loop is said to exclude
  collectives); with --lockstep, where the batch takes 14 s, A1
Cause: python/paceline/torch/loop/distributed.py:watch_collectives watches only a pass, though a
  dropped step also lengthens a loop over own batches.
"""

import datetime
import os
import sys
import time

import torch
import torch.distributed as dist
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

LOCKSTEP = "--lockstep" in sys.argv


def script(job, folder, rank, results):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    limit = datetime.timedelta(seconds=300)
    dist.init_process_group("gloo", f"file://{folder}/store", limit, world_size=2, rank=rank)
    model = pt.convert(nn.Sequential(nn.Embedding(10, 4), nn.Linear(4, 1)))
    optimizer = pt.Optimizer(
        torch.optim.SGD(model.parameters(), lr=0.1), model, paceline.connect(job)
    )
    try:
        for i, ids in enumerate(optimizer.steps([torch.arange(10)] * 50)):
            loss = (model(ids) - 1).square().mean()
            optimizer.backward(loss, len(ids))
            if (rank, i) == (1, 31) and not verdict.CONTROL:
                time.sleep(14 if LOCKSTEP else 2)
            optimizer.step()
            if i % 10 == 0:
                dist.all_reduce(loss.detach().clone())
    except paceline.Error as error:
        print("refused:", error)
        results[rank] = -1
        return
    print(f"rank {rank} had {i + 1} batches")
    dist.all_reduce(validation := torch.tensor(100.0))
    results[rank] = validation.item()
    time.sleep(300)


def main(folder):
    results = forks.mp.Array("d", 2)
    with paceline.local_cluster(
        1, replicas=1, min_workers=2, mode="lockstep" if LOCKSTEP else None
    ) as job:
        ranks = [forks.start(script, job, folder, rank, results) for rank in range(2)]
        end = time.monotonic() + 90
        while not all(results) and time.monotonic() < end:
            end = min(end, time.monotonic() + 10) if any(results) else end
            time.sleep(0.1)
        for process in ranks:
            process.kill()
    verdict.need(any(results), "a rank ends its loop")
    print("the sums of 100 and 100, with 0 for a rank that still waits:", list(results))
    return -1 not in list(results) and list(results) != [200, 200]


verdict.conclude(verdict.in_folder, main)
