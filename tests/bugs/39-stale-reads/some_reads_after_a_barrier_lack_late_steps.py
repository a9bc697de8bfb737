"""After dist.barrier(), a walk over parameters() lacks the steps of a rank whose loop ended later.

With --closed, so does the state_dict() of a dense model whose worker has closed. With --control
rank 0 calls refresh() after the barrier. With --reduce, all_reduce() takes the barrier's place.

Kind: wrong answer
Needs: plain use (own batches outside epochs())
Promise: docs/pytorch.md: one process's result
Cause: Mirror._catch_up in python/paceline/torch/model/mirror.py runs only at a call, a copy or
  state_dict(), and leaves a model that no longer needs its job.
"""

# Open: wrong answer.
# Variants: --closed --reduce

import os
import sys

import torch
import torch.distributed as dist
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

CLOSED = "--closed" in sys.argv


def script(job, folder, rank, first_ended):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model = nn.Linear(2, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.steps(range(3)):
            if rank == 1:
                forks.wait(first_ended)
            model(torch.eye(2)[rank]).sum().backward()
            optimizer.step()
        if CLOSED:
            worker.close()
        first_ended.set()
        dist.all_reduce(torch.ones(1)) if "--reduce" in sys.argv else dist.barrier()
        if rank == 0:
            if verdict.CONTROL:
                optimizer.refresh()
            (weight,) = model.state_dict().values() if CLOSED else model.parameters()
            torch.save(weight.flatten().tolist(), f"{folder}/weights")


def main(folder):
    first_ended = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="async", silent_timeout=60) as job:
        forks.finish(*[forks.start(script, job, folder, rank, first_ended) for rank in range(2)])
    weights = torch.load(f"{folder}/weights")
    print("the ranks' weights are", weights)
    return not all(weights)


verdict.conclude(verdict.in_folder, main)
