"""In lockstep, a rank that is frozen for a while between two epochs is waited for at the barrier,
but the other then takes steps without it.

Each rank adds to a weight of its own, so a joined step adds 0.5 to each, and a lone one 1. Rank 1
is stopped (SIGSTOP) in its validation until it has been declared dead. Its loader takes a second to
start in every epoch. With --control it is not stopped.
Kind: wrong answer
Needs: ordinary fault (a pause)
Promise: A1 (docs/pytorch.md, first lines): one process's result on the joined batches.
  docs/modes.md (Pausing) states the limit.
Cause: src/core/protocol/coordinator/companies.cc calls back only parked workers before a barrier
  opens. A dead one rejoins at its next step.
"""

import os
import signal
import time

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, rank, stopping):
    model = torch.nn.Linear(2, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, f"rank{rank}") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank, workers=2
        )
        for epoch in optimizer.epochs("run", 2):
            time.sleep(rank)
            for _ in optimizer.steps(Rows(range(10))):
                optimizer.backward(-model.weight[0, rank], 1)
                optimizer.step()
            if (rank, epoch) == (1, 0):
                stopping.set()
                if not verdict.CONTROL:
                    os.kill(os.getpid(), signal.SIGSTOP)


def main():
    stopping = forks.mp.Event()
    with paceline.local_cluster(
        1, replicas=1, mode="lockstep", min_workers=2, idle_timeout=5
    ) as job:
        ranks = [forks.start(train, job, rank, stopping) for rank in (0, 1)]
        forks.wait(stopping)
        if not verdict.CONTROL:
            time.sleep(12)
            os.kill(ranks[1].pid, signal.SIGCONT)
        forks.finish(*ranks)
        got = paceline.observe(job).read({"weight": None})["weight"].tolist()
    print("PyTorch: [10.0, 10.0]; the job:", got)
    return got != [10, 10]


verdict.conclude(main)
