"""Three ranks in lockstep share passes of one step, and step a scheduler with the optimizer. A rank
whose only step began before it had heard of all the others counts two steps for the pass, and the
job's schedule runs ahead for good.
"""
# Variants: --scaler

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

RANKS, EPOCHS = 3, 1


def run_rank(job, rank, results):
    with paceline.connect(job) as worker:
        model, positions = nn.Linear(2, 1), []
        inner = torch.optim.SGD(model.parameters(), lr=0.1)
        optimizer = pt.Optimizer(
            inner, model, worker, rank=rank, workers=RANKS if CONTROL else None
        )
        schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        scaler = torch.amp.GradScaler("cpu", enabled="--scaler" in sys.argv)
        for epoch in optimizer.epochs("run", EPOCHS):
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", RANKS, 1)):
                optimizer.zero_grad()
                factor = 1e35 if scaler.is_enabled() and not epoch else 1
                scaler.scale(model(torch.ones(2)).sum() * factor).backward()
                scaler.step(optimizer)
                scaler.update()
                schedule.step()
            positions.append(schedule.last_epoch)
        results.put(positions)


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    for _ in range(4):
        results = forks.mp.Queue()
        with paceline.local_cluster(
            1, replicas=1, mode="lockstep", min_workers=RANKS, **patient
        ) as job:
            forks.finish(*(forks.start(run_rank, job, rank, results) for rank in range(RANKS)))
        seen = [results.get() for _ in range(RANKS)]
        print(f"DDP: {list(range(1, EPOCHS + 1))} on each rank. Paceline: {seen}")
        if any(it[-1] > EPOCHS for it in seen):
            return True
    return False


if __name__ == "__main__":
    conclude(main)
