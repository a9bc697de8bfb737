"""A script crashes amid its loop, in a forked process pool, which hands the error to the parent.
Its relaunch is refused, as if the script had ended. With --control it is killed instead.
"""

# Open: expected to fail.

import os
import signal
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import mp
from verdict import conclude, on_cluster


def train(job, first, stop):
    model = nn.Linear(1, 1, bias=False)
    worker = paceline.connect(job, name="trainer")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    for batch in optimizer.steps(range(first, 10)):
        if batch == 5 and stop:
            optimizer.ticket.wait()
            if stop == "error":
                raise OSError("the data's disk has gone")
            os.kill(os.getpid(), stop)
        assert abs(optimizer.param_groups[0]["lr"] - 0.9**batch) < 1e-6
        model(torch.ones(1)).backward()
        optimizer.step()
        optimizer.zero_grad()
        scheduler.step()
    worker.close()


def launch(*arguments):
    with ProcessPoolExecutor(1, mp) as pool:
        pool.submit(train, *arguments).result()


def main(job, _, control):
    with suppress(Exception):
        launch(job, 0, signal.SIGKILL if control else "error")
    print("expected: the relaunch goes on with the schedule")
    try:
        launch(job, 5, None)
    except Exception as error:
        print("seen:", str(error).strip().splitlines()[-1])
        return True
    return False


if __name__ == "__main__":
    conclude(on_cluster, main)
