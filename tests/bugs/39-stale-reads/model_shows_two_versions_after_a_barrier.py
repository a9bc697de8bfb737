"""After dist.barrier(), one walk over model.parameters() must give weights of one version.

Each batch moves one dense weight and one row alike, and rank 1 is the slower. With --best, rank 0
has closed its worker and loaded an earlier state_dict() before the barrier, and must keep that.
With --control rank 0 calls refresh() after the barrier.
"""

# Variants: --best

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

BEST = "--best" in sys.argv and not verdict.CONTROL


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.dense = nn.Parameter(torch.zeros(2, 1))
        self.table = nn.Embedding(2, 1, _weight=torch.zeros(2, 1))

    def forward(self, ids):
        return self.dense[ids] + self.table(ids)


def script(job, folder, rank):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model = pt.convert(Model())
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        best = model.state_dict()
        for _ in optimizer.steps(range(3)):
            if rank == 1:
                time.sleep(0.5)
            optimizer.backward(model(torch.tensor([rank])).sum(), 1)
            optimizer.step()
    if BEST and rank == 0:
        model.load_state_dict(best)
    dist.barrier()
    if rank == 0:
        if verdict.CONTROL:
            optimizer.refresh()
        weights = model.state_dict().values() if BEST else model.parameters()
        torch.save([it.detach().flatten().tolist() for it in weights], f"{folder}/weights")


def main(folder):
    with paceline.local_cluster(1, replicas=1, mode="async", silent_timeout=60) as job:
        forks.finish(*[forks.start(script, job, folder, rank) for rank in range(2)])
    dense, table = torch.load(f"{folder}/weights")
    print(f"the dense weights are {dense}, and the rows {table}")
    return any(dense + table) if BEST else (dense[1] == 0) != (table[1] == 0)


verdict.conclude(verdict.in_folder, main)
