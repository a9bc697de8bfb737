"""After dist.barrier(), one walk over model.parameters() gives weights of two versions.

Each batch moves one dense weight and one row alike. Rank 1's loop ends after rank 0's. After the
barrier, rank 0 copies its parameters. The dense layer lacks all of rank 1's steps, and the table
has them. With --best, rank 0 has closed its worker and loaded an earlier state_dict() before the
barrier, and afterwards the model is silently a mix of that and the newest. With --control rank 0
calls refresh() after the barrier.

Kind: wrong answer, and a regression: d573471f gives one version, and keeps what was loaded
Needs: plain use (own batches outside epochs(); an average, a norm or a save by parameters())
Promise: docs/pytorch.md, rule 5: "Outside a batch, the model stands still at one version"
Cause: Mirror.freshen in python/paceline/torch/model/mirror.py moves the model when a whole table is
  read, but not when a dense weight is. It keeps only those weights that differ from the old pin.
"""

# Variants: --best

import os
import sys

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


def script(job, folder, rank, first_ended):
    os.environ.update(GLOO_SOCKET_IFNAME="lo", WORLD_SIZE="2")
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=2, rank=rank)
    model = pt.convert(Model())
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        best = model.state_dict()
        for _ in optimizer.steps(range(3)):
            if rank == 1:
                forks.wait(first_ended)
            model(torch.tensor([rank])).sum().backward()
            optimizer.step()
    if BEST and rank == 0:
        model.load_state_dict(best)
    first_ended.set()
    dist.barrier()
    if rank == 0:
        if verdict.CONTROL:
            optimizer.refresh()
        weights = model.state_dict().values() if BEST else model.parameters()
        torch.save([it.detach().flatten().tolist() for it in weights], f"{folder}/weights")


def main(folder):
    first_ended = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="async", silent_timeout=60) as job:
        forks.finish(*[forks.start(script, job, folder, rank, first_ended) for rank in range(2)])
    dense, table = torch.load(f"{folder}/weights")
    print(f"the dense weights are {dense}, and the rows {table}")
    return any(dense + table) if BEST else (dense[1] == 0) != (table[1] == 0)


verdict.conclude(verdict.in_folder, main)
