"""After a crash in validation, torchrun's relaunch is refused for a standoff with a dead process.

In each epoch rank 0 validates while rank 1 waits in dist.barrier(). In the third, rank 0 crashes
there. Both are started again, and at that epoch's end they raise InvalidArgument: "two workers
would wait for each other for ever". The other of the two is the last launch's rank 1. The script is
right, and all settings are the defaults. With --control nobody crashes. In 0.8.0 the relaunch ends.

Kind: false refusal
Needs: ordinary fault
Promise: A45, docs/pytorch.md: epochs() goes on at the unfinished epoch after a restart. L56.
"""

import os
import tempfile
import time

import torch
import torch.distributed as dist

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, need


def train(job, rank, store, crashes):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", RANK=str(rank), WORLD_SIZE="2")
    dist.init_process_group("gloo", init_method=f"file://{store}", rank=rank, world_size=2)
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for epoch in optimizer.epochs("run", 4):
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 10, batch=1)):
                model[0].sum().backward()
                optimizer.step()
            if rank == 0 and epoch == 2 and crashes:
                time.sleep(3)
                os._exit(1)
            try:
                dist.barrier()
            except RuntimeError:
                os._exit(1)  # As by torchrun's SIGTERM.


def launch(job, crashes):
    store = tempfile.mkdtemp() + "/store"
    ranks = [forks.start(train, job, rank, store, crashes) for rank in (0, 1)]
    [rank.join(120) for rank in ranks]
    need(all(rank.exitcode is not None for rank in ranks), "the launch ends")
    return [rank.exitcode for rank in ranks]


def main():
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        if not CONTROL:
            need(launch(job, crashes=True) == [1, 1], "the crash")
        codes = launch(job, crashes=False)
    print("exit codes of the last launch:", codes)
    return any(codes)


if __name__ == "__main__":
    conclude(main)
