"""A script has a warm-up that steps with the optimizer, and a ReduceLROnPlateau. One worker is
restarted while the other validates. It saves the rate of the epoch's start with its plateau, and
every worker silently trains at a hundredth of the rate from then on.
"""

import os
import signal
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder

STEPS = 20


def trainer(job, rank, events, rates):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=rank, workers=2)
    warm_up = torch.optim.lr_scheduler.LinearLR(optimizer, 0.01, 1.0, STEPS // 2)
    plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)
    for epoch in optimizer.epochs("day 1", 3):
        for _batch in optimizer.steps(
            paceline.Pass(f"epoch {epoch}", 2 * STEPS, batch=1, fingerprint="data"),
            scheduler=warm_up,
        ):
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            time.sleep(0.02)
            optimizer.step()
            warm_up.step()
        with optimizer.paused():  # The validation. That of rank 1 ends last.
            if epoch == 0 and rank == 0:
                wait(events["again"])
            elif epoch == 0 and not CONTROL and not events["killed"].is_set():
                events["killed"].set()
                os.kill(os.getpid(), signal.SIGKILL)
            elif epoch == 0:
                events["again"].set()
                time.sleep(2)
        plateau.step(1 / (1 + epoch))  # The loss keeps falling, so it never lowers the rate.
    worker.close()
    rates.put(round(sgd.param_groups[0]["lr"], 4))


def main(home):
    events, rates = {"killed": mp.Event(), "again": mp.Event()}, mp.SimpleQueue()
    with paceline.local_cluster(1, min_workers=2) as job:
        ranks = [start(trainer, job, rank, events, rates) for rank in range(2)]
        if not CONTROL:
            ranks[1].join(60)
            assert ranks[1].exitcode == -signal.SIGKILL
            ranks[1] = start(trainer, job, 1, events, rates)
        finish(*ranks)
    seen = [rates.get(), rates.get()]
    print(f"expected: after the warm-up both workers keep the rate 1\nseen: they end at {seen}")
    return min(seen) < 0.99


if __name__ == "__main__":
    conclude(in_folder, main)
