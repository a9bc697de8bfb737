"""If rank 0 scores between two loops of an epoch, the others train the second one without it.

In lockstep, 6 updates of two batches are due. Rank 0 is refused, but only after rank 1 has trained.
Kind: wrong answer
Needs: plain use
Promise: A1, and docs/pytorch.md, rule 6: "any rank may score in one of its own".
Cause: python/paceline/torch/state/progress.py:Progress.note_gradient counts the earlier loops that
  only scored too, so the ranks give one loop two places. Nobody waits for a rank that scores.
"""

# Open: wrong answer.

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


def launch(job, rank, seen):
    model, worker, optimizer = connect(job, rank, 2)

    def train(batches):
        for _ in optimizer.steps(range(batches)):
            (-model.weight.sum()).backward()
            optimizer.step()

    for _ in optimizer.epochs("run", 1):
        train(3)
        if rank == 0 and not verdict.CONTROL:
            for _ in optimizer.steps(range(2)):
                optimizer.skip()
        try:
            train(6)
        except paceline.InvalidArgument as error:
            print("refused:", error)
        else:
            seen[rank] = model.weight.item()
    worker.close()


def main():
    seen = forks.mp.Array("d", 2)
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(launch, job, it, seen) for it in (0, 1)])
        got = [*seen, weight(job)]
    print("PyTorch: 9.0; what the ranks validate, and the job:", got)
    return got != [9] * 3


verdict.conclude(main)
