"""A script that has a loop for each shard, and resumes from its cursor, loses shards to a restart.

It is killed in an epoch's third shard. The restart begins there, so that is its first loop, which
yields nothing because the last launch finished a first loop. So does its second. There is no error.
Kind: lost data
Needs: ordinary fault
Promise: A1 and A7 (docs/pytorch.md): a cursor carries own batches over a restart.
Cause: python/paceline/torch/state/own_loops.py:OwnLoops.recall knows a loop only by its number in
  the epoch, also for a worker that saves cursors.
"""

import os
import signal

import torch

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
    done = int(worker.cursor or 0)  # Batches, of which each of an epoch's 4 shards has 5.
    for epoch in optimizer.epochs("run", 1):
        for shard in range(max(4 * epoch, done // 5), 4 * epoch + 4):
            for batch in optimizer.steps(range(max(5 * shard, done), 5 * shard + 5)):
                if dies and batch == 12:
                    os.kill(os.getpid(), signal.SIGKILL)
                print("trains batch", batch)
                (-model.weight.sum()).backward()
                optimizer.step(cursor=b"%d" % (batch + 1))
    worker.close()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, not verdict.CONTROL).join()
        forks.finish(forks.start(launch, job, False))
        got = weight(job)
    print("of 20 batches, the job has", got)
    return got != 20


verdict.conclude(main)
