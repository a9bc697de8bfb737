"""Two ranks in lockstep train passes under a GradScaler, and step their scheduler only if the step
was not skipped. The last step of the first pass overflows, and the schedule must go on at the
batches trained. With --control the overflow comes a step earlier.
"""

import math

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

STEPS = 6
BAD = STEPS - 1 - CONTROL


def trainer(job, rank, ready):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, workers=2) as worker:
        scaler = torch.amp.GradScaler("cpu")
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), 1.0), model, worker, scaler=scaler, rank=rank
        )
        schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        ready.wait(60)
        for epoch in optimizer.epochs("run", 2):
            for index, _ in enumerate(
                optimizer.steps(paceline.Pass(f"{epoch}", 2 * STEPS, 1), scheduler=schedule)
            ):
                value = math.inf if (rank, epoch, index) == (0, 0, BAD) else 1.0
                optimizer.zero_grad()
                scaler.scale(model(torch.tensor([value])).sum()).backward()
                scale = scaler.get_scale()
                scaler.step(optimizer)
                scaler.update()
                if scaler.get_scale() >= scale:
                    schedule.step()


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        ready = forks.mp.Barrier(2)
        forks.finish(*[forks.start(trainer, job, rank, ready) for rank in range(2)])
        weight = paceline.observe(job).read({"weight": None})["weight"].item()
    expected = -sum(0.9**step for step in range(2 * STEPS) if step != BAD)  # Skipped steps count.
    print(f"expected: {expected:.4f}\nseen: {weight:.4f}")
    return abs(weight - expected) > 1e-4


if __name__ == "__main__":
    conclude(main)
