"""After own batches, `forward; dist.barrier(); autograd.grad(...)` fails on the faster rank.

With --control the barrier comes before the forward pass.
Kind: needless error
Promise: a script that worked on 0.8.0 goes on working.
Cause: Mirror._after_barrier writes the weights in place, under the script's graph (3f05ce58).
"""

import os

import torch
import torch.distributed as dist

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, folder, rank, first_ended, failed):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model, inputs = torch.nn.Linear(2, 1), torch.ones(2, requires_grad=True)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.steps(range(3)):
            if rank == 1:
                forks.wait(first_ended)
            model(inputs).sum().backward()
            optimizer.step()
        score = model(inputs)
        first_ended.set()
        dist.barrier()
        try:
            torch.autograd.grad(model(inputs) if verdict.CONTROL else score, inputs)
        except RuntimeError as error:
            print(error)
            failed.set()


def main(folder):
    events = forks.mp.Event(), forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="async", silent_timeout=60) as job:
        forks.finish(*[forks.start(script, job, folder, rank, *events) for rank in range(2)])
    return events[1].is_set()


verdict.conclude(verdict.in_folder, main)
