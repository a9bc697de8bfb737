"""An epoch has a loop for each of four shards, and is killed in the third. The restart must train
the rest of that one, and the last.

With --control it is not killed.
"""

import os
import signal

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
import verdict


def connect(job, rank=0, workers=1):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    worker, sgd = paceline.connect(job, f"rank {rank}"), torch.optim.SGD(model.parameters(), lr=1)
    return model, worker, pt.Optimizer(sgd, model, worker, rank=rank, workers=workers)


def weight(job):
    with paceline.observe(job) as observer:
        return observer.read({"weight": None})["weight"].item()


def launch(job, dies):
    model, worker, optimizer = connect(job)
    for _ in optimizer.epochs("run", 1):
        for shard in range(4):
            for batch in optimizer.steps(Rows(range(5 * shard, 5 * shard + 5))):
                if dies and batch == 12:
                    os.kill(os.getpid(), signal.SIGKILL)
                print("trains batch", batch)
                (-model.weight.sum()).backward()
                optimizer.step()
    worker.close()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, not verdict.CONTROL).join()
        forks.finish(forks.start(launch, job, False))
        got = weight(job)
    print("of 20 batches, the job has", got)
    return got != 20


verdict.conclude(main)
