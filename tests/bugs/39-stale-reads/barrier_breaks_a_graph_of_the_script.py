"""After own batches, `forward; dist.barrier(); autograd.grad(...)` must work on the faster rank: no
barrier may write the weights under the script's graph.

With --control the barrier comes before the forward pass.
"""

import os
import time

import torch
import torch.distributed as dist

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, folder, rank, failed):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model, inputs = torch.nn.Linear(2, 1), torch.ones(2, requires_grad=True)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.steps(range(3)):
            if rank == 1:
                time.sleep(0.5)
            optimizer.backward(model(inputs).sum(), 1)
            optimizer.step()
        score = model(inputs)
        dist.barrier()
        try:
            torch.autograd.grad(model(inputs) if verdict.CONTROL else score, inputs)
        except RuntimeError as error:
            print(error)
            failed.set()


def main(folder):
    failed = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="async", silent_timeout=60) as job:
        forks.finish(*[forks.start(script, job, folder, rank, failed) for rank in range(2)])
    return failed.is_set()


verdict.conclude(verdict.in_folder, main)
