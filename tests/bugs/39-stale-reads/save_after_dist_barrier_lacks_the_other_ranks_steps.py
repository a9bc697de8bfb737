"""DDP's `dist.barrier(); if rank == 0: torch.save(model.state_dict())` after a loop over own
batches saves a model without the slower rank's last acknowledged steps.

Outside epochs() such loops do not end together, and rank 0's model stays where its own ended. With
--lockstep, rank 1 has one batch more. Rule 5 names refresh(), but nothing says that this habit
needs it, and the script breaks no rule. The control puts the loop in epochs().
Kind: wrong answer
Needs: plain use
Promise: A1, A51 (docs/pytorch.md: one process's result; "Ranks may have unequal numbers of their
  own batches, and their loops end together", which stands under rule 6)
Cause: python/paceline/torch/state/progress.py:Progress.await_others_batches waits only in an epoch,
  and end_loop pins the model at once.
"""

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
BATCHES = [40, 40 + LOCKSTEP]


def script(job, folder, rank):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model = pt.convert(nn.Sequential(nn.Embedding(100, 1, _weight=torch.zeros(100, 1))))
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.epochs("day", 1) if verdict.CONTROL else range(1):
            for item in optimizer.steps(range(BATCHES[rank])):
                time.sleep(0.02 + 0.02 * rank)
                model(torch.tensor([50 * rank + item])).sum().backward()
                optimizer.step()
            dist.barrier()
            if rank == 0:
                torch.save(model.state_dict(), f"{folder}/model.pt")
        dist.barrier()


def main(folder):
    with paceline.local_cluster(
        1, replicas=1, min_workers=2, mode="lockstep" if LOCKSTEP else None
    ) as job:
        forks.finish(*[forks.start(script, job, folder, rank) for rank in range(2)])
    trained = (torch.load(f"{folder}/model.pt")["0.weight"].view(2, 50) != 0).sum(1).tolist()
    print(f"the saved model has {trained} of the ranks' {BATCHES} batches")
    return trained != BATCHES


verdict.conclude(verdict.in_folder, main)
