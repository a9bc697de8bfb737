"""DDP's `dist.barrier(); if rank == 0: torch.save(model.state_dict())` after a loop over own
batches must save the slower rank's last steps too.

With --lockstep, rank 1 has one batch more. The control puts the loop in epochs().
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
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, resume=not verdict.CONTROL
        )
        for _ in optimizer.epochs("day", 1) if verdict.CONTROL else range(1):
            for item in optimizer.steps(range(BATCHES[rank])):
                time.sleep(0.02 + 0.02 * rank)
                optimizer.backward(model(torch.tensor([50 * rank + item])).sum(), 1)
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
