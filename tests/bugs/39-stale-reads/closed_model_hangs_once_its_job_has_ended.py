"""A model with only dense weights, whose worker has closed, now needs its job for state_dict().

Two ranks train over their own batches, close, and call dist.destroy_process_group(). The job is
then stopped. state_dict() hangs, though all of the weights are in the process. With --barrier a
dist.barrier() takes the place of that call. With --control there is neither.

Kind: hang, and a regression: d573471f returns at once
Needs: plain use (saving or scoring after the job has ended, as after `with local_cluster()`)
Promise: docs/pytorch.md, rule 5: "Outside a batch, the model stands still at one version"
"""

# Variants: --barrier

import os
import sys

import torch
import torch.distributed as dist
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, folder, rank, trained, ended):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model = nn.Linear(2, 1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.steps(range(5)):
            optimizer.backward(model(torch.ones(2)).sum(), 1)
            optimizer.step()
    if not verdict.CONTROL:
        dist.barrier() if "--barrier" in sys.argv else dist.destroy_process_group()
    trained.wait(120)
    forks.wait(ended)
    torch.save(model.state_dict(), f"{folder}/{rank}.pt")


def main(folder):
    trained, ended = forks.mp.Barrier(3), forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, min_workers=2, silent_timeout=60) as job:
        ranks = [forks.start(script, job, folder, rank, trained, ended) for rank in range(2)]
        trained.wait(120)
    ended.set()
    ranks[0].join(40)
    print("rank 0 ended with", ranks[0].exitcode)
    return not os.path.exists(f"{folder}/0.pt")


verdict.conclude(verdict.in_folder, main)
