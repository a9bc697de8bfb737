"""A script makes a new scheduler for each day of optimizer.epochs(). A worker that is restarted on
a later day does not find that day's position, and silently starts the decay again at the full rate
in the middle of the pass.
"""

import json
import os
import signal
from pathlib import Path

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import CONTROL, conclude, in_folder

DAYS, STEPS = 3, 60
CRASH_ON = 0 if CONTROL else 2  # On the first day the same crash is handled well.


def trainer(job, home, crashes):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=0)
    log = open(f"{home}/log", "a", buffering=1)  # noqa: SIM115
    for day in optimizer.epochs("week", DAYS):
        decay = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / STEPS)
        for batch in optimizer.steps(paceline.Pass(f"day {day}", STEPS, batch=1)):
            if crashes and (day, batch[0]) == (CRASH_ON, 45):
                optimizer.ticket.wait(60)
                os.kill(os.getpid(), signal.SIGKILL)
            print(json.dumps([day, int(batch[0]), sgd.param_groups[0]["lr"]]), file=log)
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            optimizer.step()
            decay.step()
    worker.close()


def main(home):
    with paceline.local_cluster(1) as job:
        first = start(trainer, job, home, True)
        first.join(60)
        assert first.exitcode == -signal.SIGKILL
        finish(start(trainer, job, home, False))
    log = [json.loads(line) for line in Path(f"{home}/log").read_text().splitlines(True)]
    wrong = [it for it in log if abs(it[2] - (1 - it[1] / STEPS)) > 0.15]
    print(f"expected: batch n of each day has the rate 1 - n/{STEPS}")
    print(f"seen: {len(wrong)} batches have another, first [day, batch, rate] = {wrong[:2]}")
    return wrong


if __name__ == "__main__":
    conclude(in_folder, main)
