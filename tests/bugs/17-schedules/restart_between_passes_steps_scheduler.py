"""A scheduler is stepped once a day, and a day has several passes. A worker that is restarted
between two passes of the first day gets one step too many, and silently trains at a tenth of the
rate from then on.
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder


def trainer(job, crashes, rates):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=0, scheduler=[])
    daily = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.1)
    for day in range(2):
        for hour in range(3):
            if crashes and (day, hour) == (0, 1):  # While it waits for that hour's data.
                os.kill(os.getpid(), signal.SIGKILL)
            for batch in optimizer.steps(
                paceline.Pass(f"day {day}, hour {hour}", 4, batch=1, fingerprint="data")
            ):
                optimizer.zero_grad()
                model(torch.ones(1)).sum().backward()
                optimizer.step()
                if batch[0] == 0:
                    rates[3 * day + hour] = round(sgd.param_groups[0]["lr"], 6)
        daily.step()
    worker.close()


def main(home):
    rates, expected = mp.RawArray("d", 6), [1, 1, 1, 0.1, 0.1, 0.1]
    with paceline.local_cluster(1) as job:
        if not CONTROL:
            first = start(trainer, job, True, rates)
            first.join(60)
            assert first.exitcode == -signal.SIGKILL
        finish(start(trainer, job, False, rates))
    seen = list(rates)
    print(f"expected: the hours' rates are {expected}\nseen: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(in_folder, main)
