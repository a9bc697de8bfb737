"""In an epoch, rank 0 alone validates and then edits the weights, while rank 1 waits for it in
dist.barrier(). editing() must not wait for rank 1.

With --control rank 0 does not validate.
"""

import datetime
import os
import tempfile

import torch
import torch.distributed as dist
from own_rows import Rows
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def trainer(job, rank, store, hung):
    patience = datetime.timedelta(seconds=60)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{store}", patience, world_size=2, rank=rank)
    model, batches = nn.Linear(1, 1), list(torch.ones(4, 1))
    nn.init.zeros_(model.weight)
    with paceline.connect(job, f"w{rank}") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
        for _ in optimizer.epochs("run", 1):
            for batch in optimizer.steps(Rows(batches)):
                optimizer.backward(model(batch).sum(), 1)
                optimizer.step()
            if rank == 0:
                for batch in [] if CONTROL else batches:
                    with torch.no_grad():
                        model(batch)
                with optimizer.editing("decay"), torch.no_grad():
                    model.weight.mul_(0.5)
            try:
                dist.barrier()
            except RuntimeError:
                hung.set()
                return


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        store, hung = os.path.join(tempfile.mkdtemp(), "store"), forks.mp.Event()
        forks.finish(*[forks.start(trainer, job, rank, store, hung) for rank in range(2)])
        weight = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"expected both ranks to end at -2; seen: {'a hang' if hung.is_set() else weight}")
    return hung.is_set() or weight != -2


if __name__ == "__main__":
    conclude(main)
