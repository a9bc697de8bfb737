"""After dist.barrier(), a walk over parameters() must have the steps of a slower rank.

With --closed, so must the state_dict() of a dense model whose worker has closed. With --control
rank 0 calls refresh() after the barrier. With --reduce, all_reduce() takes the barrier's place.
"""

# Variants: --closed --reduce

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

CLOSED = "--closed" in sys.argv


def script(job, folder, rank):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model = nn.Linear(2, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.steps(range(3)):
            if rank == 1:
                time.sleep(0.5)
            optimizer.backward(model(torch.eye(2)[rank]).sum(), 1)
            optimizer.step()
        if CLOSED:
            worker.close()
        dist.all_reduce(torch.ones(1)) if "--reduce" in sys.argv else dist.barrier()
        if rank == 0:
            if verdict.CONTROL:
                optimizer.refresh()
            (weight,) = model.state_dict().values() if CLOSED else model.parameters()
            torch.save(weight.flatten().tolist(), f"{folder}/weights")


def main(folder):
    with paceline.local_cluster(1, replicas=1, mode="async", silent_timeout=60) as job:
        forks.finish(*[forks.start(script, job, folder, rank) for rank in range(2)])
    weights = torch.load(f"{folder}/weights")
    print("the ranks' weights are", weights)
    return not all(weights)


verdict.conclude(verdict.in_folder, main)
