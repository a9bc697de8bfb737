"""In epochs(), a rank 0 that skips all of its own batches must not validate before the other rank
has trained.

With --control rank 0 steps on one of its batches.
"""

import time

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, rank, validated):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, f"w{rank}") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank, workers=2
        )
        state = {"score": 0.0}
        for _ in optimizer.epochs("run", 1, state):
            for item in optimizer.steps(Rows(range(20 if rank else 2))):
                if rank == 0 and not (verdict.CONTROL and item == 0):
                    optimizer.skip()  # Say, a batch with no labels.
                    continue
                time.sleep(0.05)
                optimizer.backward(-model.weight.sum(), 1)
                optimizer.step()
            if rank == 0:
                state["score"] = model.weight.item()
        validated[rank] = state["score"]


def main():
    validated = forks.mp.Array("d", 2)
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(train, job, rank, validated) for rank in (0, 1)])
        got = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"the epoch ended at {got}; the ranks' state says {validated[:]}")
    return validated[0] != got


verdict.conclude(main)
