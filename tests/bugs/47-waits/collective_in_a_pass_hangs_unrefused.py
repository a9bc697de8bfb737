"""A collective in a pass's loop must be refused even if another rank never comes to it.

Here the ranks log by all_reduce in every 100th batch, and the pass has 199. Any pass with fewer
than 100 batches for each rank can do it, as can its rest after a restart. The control has 200.
"""

import os
import time

import torch
import torch.distributed as dist
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, folder, rank, entered, ended):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model = nn.Linear(1, 1)
    optimizer = pt.Optimizer(
        torch.optim.SGD(model.parameters(), lr=0.1), model, paceline.connect(job)
    )
    batches = paceline.Pass("day", 199 + verdict.CONTROL, batch=1, fingerprint="day")
    try:
        for _ in optimizer.epochs("day", 1):
            for i, _ in enumerate(optimizer.steps(batches), 1):
                (loss := model(torch.ones(1)).square().sum()).backward()
                optimizer.step()
                if i % 100 == 0:
                    entered.set()
                    dist.all_reduce(loss.detach())
    except ValueError as error:
        print(f"rank {rank} is refused:", str(error)[:60])
    ended.set()
    time.sleep(60)


def main(folder):
    entered, ended = forks.mp.Event(), forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        ranks = [forks.start(script, job, folder, rank, entered, ended) for rank in range(2)]
        forks.wait(entered)
        if hangs := not ended.wait(30):
            print("30 s later, no rank has ended or been refused")
        for process in ranks:
            process.kill()
    return hangs


verdict.conclude(verdict.in_folder, main)
