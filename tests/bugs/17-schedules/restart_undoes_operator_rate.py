"""The operator lowers the rate with `paceline lr`, and a worker whose script has a
ReduceLROnPlateau inside optimizer.epochs() is restarted. It silently trains at the old rate again,
for good, while the job shows the new one.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

STEPS = 8


def trainer(job, crashes, moves):
    model, worker = nn.Linear(1, 1, bias=False), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker, rank=0)
    plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)
    for epoch in optimizer.epochs("day 1", 4):
        for index, _batch in enumerate(optimizer.steps(paceline.Pass(f"epoch {epoch}", STEPS, 1))):
            before = model.weight.item()
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()  # The gradient is 1, so a step shows its rate.
            optimizer.step()
            last = before - model.weight.item()
            if crashes and (epoch, index) == (1, 2):
                with optimizer.paused():  # The operator's command.
                    paceline.set_lr(0.1, job=job)
                if not CONTROL:
                    os.kill(os.getpid(), signal.SIGKILL)
        if epoch > 1:
            moves.put(round(last, 3))
        plateau.step(1 / (1 + epoch))  # The loss keeps falling, so it never lowers the rate.
    worker.close()


def main(home):
    moves = mp.SimpleQueue()
    with paceline.local_cluster(1) as job:
        first = start(trainer, job, True, moves)
        first.join(60)
        assert first.exitcode == (0 if CONTROL else -signal.SIGKILL)
        finish(start(trainer, job, False, moves))
        shown = paceline.observe(job).tables()["weight"].lr
    seen = [moves.get(), moves.get()]
    print(
        f"expected: epochs 2 and 3 train at the job's rate, {shown:g}\nseen: they train at {seen}"
    )
    return seen != [0.1, 0.1]


if __name__ == "__main__":
    conclude(in_folder, main)
