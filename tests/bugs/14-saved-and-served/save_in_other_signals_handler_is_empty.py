"""A script saves its model in the handler of a signal that the adapter does not wrap, such as
SIGXCPU or SIGQUIT. If it comes while the adapter's own code runs, the file has an empty table.
"""

import os
import signal
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster

NUMBER = signal.SIGTERM if CONTROL else signal.SIGXCPU


def script(job, path):
    model = nn.Sequential(nn.Embedding(10, 2), nn.Linear(2, 2))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, pt.convert(model), paceline.connect(job))

    def save_and_exit(*_):
        torch.save(model.state_dict(), path)
        os._exit(0)

    def trace(*_):
        if not torch._C._is_torch_function_enabled():
            signal.raise_signal(NUMBER)
        return trace

    signal.signal(NUMBER, save_and_exit)
    for batch in optimizer.steps(range(5)):
        optimizer.zero_grad()
        model(torch.arange(10)).mean().backward()
        optimizer.step()
        if batch == 2:
            sys.settrace(trace)


def main(job, folder, _):
    forks.finish(forks.start(script, job, folder / "saved.pt"))
    shape = torch.load(folder / "saved.pt", weights_only=False)["0.weight"].shape
    print("The saved table has", shape)
    return shape != (10, 2)


if __name__ == "__main__":
    conclude(on_cluster, main)
