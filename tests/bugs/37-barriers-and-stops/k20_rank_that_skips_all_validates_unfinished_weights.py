"""In `epochs()`, a rank 0 that skips all of its own batches validates before the other rank has
trained, and its verdict is the job's.

With --control rank 0 steps on one of its batches.
Kind: wrong answer
Needs: rare
Promise: A1 (docs/pytorch.md, first lines); A45 (rule 6): "nobody trains while one rank validates".
  The limit is stated there.
Cause: python/paceline/torch/state/progress.py:Progress.await_others_batches waits only after a
  gradient (Course.note_gradient).
"""

import time

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, rank, validated):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank
        )
        state = {"score": 0.0}
        for _ in optimizer.epochs("run", 1, state):
            for item in optimizer.steps(range(20 if rank else 2)):
                if rank == 0 and not (verdict.CONTROL and item == 0):
                    optimizer.skip()  # Say, a batch with no labels.
                    continue
                time.sleep(0.05)
                (-model.weight.sum()).backward()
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
