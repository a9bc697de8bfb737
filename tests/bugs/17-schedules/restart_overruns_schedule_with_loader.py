"""In optimizer.epochs() over a plain list or DataLoader, a restarted worker repeats its epoch's
data from the start, but its scheduler goes on from the middle of the epoch. The schedule then ends
early for good, and a cosine silently climbs again.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

EPOCHS, STEPS = 2, 40


def trainer(job, crashes, rates):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=0)
    cosine = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, EPOCHS * STEPS)
    try:
        for epoch in optimizer.epochs("day 1", EPOCHS):
            for batch in optimizer.steps(range(STEPS)):
                if crashes and (epoch, batch) == (1, 35):
                    optimizer.ticket.wait(60)
                    os.kill(os.getpid(), signal.SIGKILL)
                rate = sgd.param_groups[0]["lr"]
                optimizer.zero_grad()
                model(torch.ones(1)).sum().backward()
                optimizer.step()
                cosine.step()
        rates.put((cosine.last_epoch, rate))
    except paceline.InvalidArgument as error:
        print("refused:", error)
        rates.put((0, 0))
    worker.close()


def main(home):
    rates = mp.Queue()
    with paceline.local_cluster(1) as job:
        if not CONTROL:
            first = start(trainer, job, True, rates)
            first.join(60)
            assert first.exitcode == -signal.SIGKILL
        finish(start(trainer, job, False, rates))
    step, rate = rates.get(timeout=10)
    print(f"expected: the cosine ends at step {EPOCHS * STEPS}, with a rate near 0")
    print(f"seen: it ends at step {step}, with the rate {rate:.3f}")
    return rate > 0.01


if __name__ == "__main__":
    conclude(in_folder, main)
