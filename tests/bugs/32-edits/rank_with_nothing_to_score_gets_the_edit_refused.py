"""If one rank's share of the validation data is empty, the epoch's named edit is refused.

Kind: refusal of a valid script
Needs: plain use
Promise: docs/pytorch.md, rule 6: ranks may have unequal numbers of own batches, and any may score.
Cause: python/paceline/torch/state/progress.py:Progress.await_others_batches counts an empty loop as
  one that trains, and closes the gap in which the ranks that scored still are.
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


def launch(job, rank, refused):
    model, worker, optimizer = connect(job, rank, 2)
    validation = range(2 if verdict.CONTROL else 1)[rank::2]
    try:
        for epoch in optimizer.epochs("run", 2, timeout=30):
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 8, batch=1)):
                (-model.weight.sum()).backward()
                optimizer.step()
            for _ in optimizer.steps(validation, timeout=30):
                optimizer.skip()
            with optimizer.editing(f"decay {epoch}"):
                model.weight.data.mul_(0.5)
        worker.close()
    except paceline.InvalidArgument as error:
        print(f"rank {rank} is refused:", error)
        refused.set()


def main():
    refused = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        ranks = [forks.start(launch, job, it, refused) for it in (0, 1)]
        forks.finish(ranks[0])
        print("PyTorch: 3.0; the job:", got := weight(job))
    return refused.is_set() or got != 3


verdict.conclude(main)
