"""What rank 0 has put in `state` above epochs() is replaced by another rank's placeholder at the
first epoch's end, by chance.

Rank 0 validates for all, and first scores the warm start: best = 0.3. No epoch beats that. After
epoch 0 its best is inf, so a worse model counts as the best, and would be saved over the better
one. In the control it scores at the top of epoch 0.
Kind: wrong answer
Needs: plain use
Promise: docs/pytorch.md: all workers get rank 0's `state`
"""

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

DAYS = 8


def work(job, rank, results):
    model = torch.nn.Linear(1, 1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=0.1), model, worker, rank=rank
        )
        for day in range(DAYS):
            state = {"best": float("inf")}
            if rank == 0 and not verdict.CONTROL:
                state["best"] = 0.3
            for epoch in optimizer.epochs(f"day {day}", 2, state):
                if rank == epoch == 0 and verdict.CONTROL:
                    state["best"] = 0.3
                for _ in optimizer.steps(paceline.Pass(f"{day}, {epoch}", 6, 1)):
                    model(torch.ones(1)).sum().backward()
                    optimizer.step()
                if rank == 0 and state["best"] > 0.5:  # Each epoch's loss is 0.5.
                    state["best"] = 0.5
            if rank == 0:
                results.put(state["best"])


def main():
    results = forks.mp.Queue()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=3) as job:
        forks.finish(*[forks.start(work, job, rank, results) for rank in range(3)])
    best = [results.get() for _ in range(DAYS)]
    print("rank 0's best after each day, which should be 0.3:", best)
    return best != [0.3] * DAYS


verdict.conclude(main)
