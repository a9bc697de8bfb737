"""The job's first step overflows on one rank, as is usual with a new GradScaler, and the script
leaves out its scheduler's step then. A rank that had heard of no other takes too few batches off
the pass. The job's schedule ends up a step ahead of the batches trained.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

RANKS, STEPS, EPOCHS = 2, 6, 2


def run_rank(job, rank, results):
    with paceline.connect(job, workers=RANKS) as worker:
        model, positions = nn.Linear(2, 1), []
        inner = torch.optim.SGD(model.parameters(), lr=0.1)
        told = RANKS if CONTROL else None
        scaler = torch.amp.GradScaler("cpu")
        optimizer = pt.Optimizer(inner, model, worker, scaler=scaler, rank=rank, workers=told)
        schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        for epoch in optimizer.epochs("run", EPOCHS):
            batches = paceline.Pass(f"epoch {epoch}", RANKS * STEPS, 1)
            for index, _ in enumerate(optimizer.steps(batches, scheduler=schedule)):
                optimizer.zero_grad()
                factor = 1 if epoch or index or rank else 1e35
                scaler.scale(model(torch.ones(2)).sum() * factor).backward()
                scale = scaler.get_scale()
                scaler.step(optimizer)
                scaler.update()
                if scaler.get_scale() >= scale:
                    schedule.step()
            positions.append(schedule.last_epoch)
        results.put(positions)


def is_off():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    expected, results = [STEPS * (it + 1) for it in range(EPOCHS)], forks.mp.Queue()
    with paceline.local_cluster(
        1, replicas=1, mode="lockstep", min_workers=RANKS, **patient
    ) as job:
        forks.finish(*(forks.start(run_rank, job, rank, results) for rank in range(RANKS)))
    seen = [results.get() for _ in range(RANKS)]
    print(f"Skipped steps count, so {expected} on each rank. Paceline: {seen}")
    return seen != [expected] * RANKS


def main():
    return any(is_off() for _ in range(4))


if __name__ == "__main__":
    conclude(main)
