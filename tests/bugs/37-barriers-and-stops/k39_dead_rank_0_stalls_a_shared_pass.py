"""With decided_by="any", a dead rank 0 must not stall the fleet in epochs() over a shared pass.

Every rank validates and keeps the same state. With --control rank 2 dies instead.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

PATIENCE, VICTIM = 75, 2 if verdict.CONTROL else 0


def train(job, rank):
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank
        )
        state = {"best": float("inf")}
        for epoch in optimizer.epochs("run", 4, state, decided_by="any"):
            if (rank, epoch) == (VICTIM, 2):
                os.kill(os.getpid(), signal.SIGKILL)
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 30, batch=1)):
                model.weight.sum().backward()
                optimizer.step()
            state["best"] = min(state["best"], model.weight.item())


def main():
    with paceline.local_cluster(1, replicas=1, min_workers=3, idle_timeout=5) as job:
        ranks = [forks.start(train, job, rank) for rank in range(3)]
        ranks[VICTIM].join(60)
        verdict.need(ranks[VICTIM].exitcode == -9, "the kill")
        ranks[1].join(PATIENCE)
        code = ranks[1].exitcode
        print(f"rank 1's exit code up to {PATIENCE} s after the kill of rank {VICTIM}: {code}")
        for rank in ranks:
            rank.kill()
    return code != 0


verdict.conclude(main)
