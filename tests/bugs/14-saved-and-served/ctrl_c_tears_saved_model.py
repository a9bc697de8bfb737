"""A script catches Ctrl-C around its loop, and saves the model. If Ctrl-C came while the adapter
was loading the parameters, the saved model silently mixes two versions, and the next loop or
close() is refused for an edit that nobody made.
"""

import contextlib
import os
import random
import signal
import threading

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

TRIES = 100


def train(model, optimizer):
    """Ctrl-C is pressed at a random time after step(). A whole version has one value everywhere."""
    ctrl_c = threading.Timer(random.uniform(0, 0.02), os.kill, [os.getpid(), signal.SIGINT])
    with contextlib.suppress(KeyboardInterrupt):
        for step in optimizer.steps(range(3)):
            optimizer.zero_grad()
            sum(each[0] for each in model).backward()
            optimizer.step()
            if step == 0 and not CONTROL:
                optimizer.ticket.wait()
                ctrl_c.start()


def main(job, *_):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    model = nn.ParameterList(torch.zeros(1000) for _ in range(400))
    worker = paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
    for attempt in range(10 if CONTROL else TRIES):
        train(model, optimizer)
        values = sorted({each[0].item() for each in model.state_dict().values()})
        if len(values) > 1:
            print(f"after Ctrl-C number {attempt + 1}, state_dict() mixes the versions {values}")
            return True
        optimizer.refresh()
    return False


if __name__ == "__main__":
    conclude(on_cluster, main)
