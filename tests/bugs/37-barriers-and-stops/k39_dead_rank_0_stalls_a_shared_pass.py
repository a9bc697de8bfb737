"""One dead worker stalls the fleet: over a shared pass in `epochs()` with a `state`, the others
wait 30 minutes for rank 0, and then fail.

Every rank validates and keeps the same state, as in the manual's listing, so they need nothing of
rank 0. With --control rank 2 dies instead.
Kind: hang
Needs: ordinary fault (a kill with no restart)
Promise: F1 (the brief): one lost worker must not stall the fleet. docs/pytorch.md (rule 6, A46)
  states the wait.
Cause: python/paceline/torch/state/epochs.py:Epochs.meet and attendance.py:Attendance.await_return
  wait for rank 0 whenever there is a state or a scheduler.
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
        for epoch in optimizer.epochs("run", 4, state):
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
