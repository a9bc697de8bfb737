"""A worker was restarted in a later epoch, and the job is then rolled back to a checkpoint from the
start of that epoch. The scheduler goes back to step 0, not to the checkpoint's position, and
silently trains the rest at far too high a rate.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

EPOCHS, STEPS = 3, 20


def trainer(job, home, crashes, rates):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=0)
    decay = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, EPOCHS * STEPS)
    rolled_back = False
    for epoch in optimizer.epochs("day 1", EPOCHS):
        if epoch == 2 and not os.path.exists(f"{home}/saved"):
            paceline.checkpoint(f"{home}/saved", job)
        for index, _batch in enumerate(optimizer.steps(paceline.Pass(f"epoch {epoch}", STEPS, 1))):
            if rolled_back:
                rates.put(sgd.param_groups[0]["lr"])
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
            decay.step()
            if (epoch, index) == (2, 5):
                optimizer.ticket.wait(60)
                if crashes:
                    os.kill(os.getpid(), signal.SIGKILL)
                with optimizer.paused():  # The operator's command.
                    paceline.restore(f"{home}/saved", job, replace=True)
                rolled_back = True
    worker.close()


def main(home):
    rates = mp.SimpleQueue()
    with paceline.local_cluster(1) as job:
        if not CONTROL:
            first = start(trainer, job, home, True, rates)
            first.join(60)
            assert first.exitcode == -signal.SIGKILL
        finish(start(trainer, job, home, False, rates))
    seen = []
    while not rates.empty():
        seen.append(rates.get())
    print("expected: after the rollback the rate falls from 0.33 to 0.02")
    print(f"seen: from {seen[0]:.2f} to {seen[-1]:.2f}")
    return max(seen) > 0.4


if __name__ == "__main__":
    conclude(in_folder, main)
