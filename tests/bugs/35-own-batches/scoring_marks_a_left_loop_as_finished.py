"""A script leaves its loop when its time is up, scores, and ends. The restart trains nothing more.

It saves a cursor, and the epoch is left by break, so it is not counted. There is no error.
Kind: lost data
Needs: plain use
Promise: A1 and A7 (docs/pytorch.md): only "a loop that a worker has finished yields nothing".
Cause: python/paceline/torch/state/own_loops.py:OwnLoops.write, at the end of the loop that only
  scores, records the left loop as ended.
"""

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


def launch(job, is_preempted):
    model, worker, optimizer = connect(job)
    for _ in optimizer.epochs("run", 1):
        for batch in optimizer.steps(range(int(worker.cursor or 0), 20)):
            (-model.weight.sum()).backward()
            optimizer.step(cursor=b"%d" % (batch + 1))
            if is_preempted and batch == 4:
                break
        if not verdict.CONTROL:
            for _ in optimizer.steps(range(2)):
                optimizer.skip()
        if is_preempted:
            break
    worker.close()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.finish(forks.start(launch, job, True))
        forks.finish(forks.start(launch, job, False))
        got = weight(job)
    print("of 20 batches, the job has", got)
    return got != 20


verdict.conclude(main)
