"""Rank 0 scores in steps() before an epoch's edit. After a kill, its restart is refused there.

It takes only that another rank's result of the edit was the first.
Kind: refusal of a valid script
Needs: ordinary fault
Promise: A1, and docs/pytorch.md, rule 6: "any rank may score in one of its own".
Cause: python/paceline/torch/state/epochs.py:Epochs._loops counts loops that only score, so ranks
  differ. edit_atoms() saves rank 1's count, and _require_edits() compares rank 0's with that.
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


def launch(job, rank, dies, edited, refused):
    model, worker, optimizer = connect(job, rank, 2)
    try:
        for epoch in optimizer.epochs("run", 1, {"best": 0}, timeout=20):
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 8, batch=1)):
                (-model.weight.sum()).backward()
                optimizer.step()
            if rank == 0 and not verdict.CONTROL:
                for _ in optimizer.steps(range(2)):
                    optimizer.skip()
            with optimizer.editing(f"decay {epoch}"):
                model.weight.data.mul_(0.5)
                if rank == 0:
                    forks.wait(edited)  # Rank 1's result is the first.
            edited.set()
            if dies:
                os.kill(os.getpid(), signal.SIGKILL)
        worker.close()
    except paceline.InvalidArgument as error:
        print(f"rank {rank} is refused:", error)
        refused.set()


def main():
    edited, refused = forks.mp.Event(), forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        for each in [forks.start(launch, job, it, True, edited, refused) for it in (0, 1)]:
            each.join(60)
            verdict.need(each.exitcode == -signal.SIGKILL, "the first launch made its edit")
        ranks = [forks.start(launch, job, it, False, edited, refused) for it in (0, 1)]
        forks.finish(ranks[0])
        return refused.is_set() or weight(job) != 2


verdict.conclude(main)
