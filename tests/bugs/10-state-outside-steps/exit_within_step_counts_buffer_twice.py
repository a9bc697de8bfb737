"""SIGTERM's handler calls sys.exit within step(), just before the push. The batch's change to a
buffer is saved, although the batch comes again. The control sends SIGKILL.
"""

import signal
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, need, on_cluster


def signal_at_push(frame, *_):
    if frame.f_code is paceline.Step.push.__code__:
        signal.raise_signal(signal.SIGKILL if CONTROL else signal.SIGTERM)


def script(job, is_stopped, results):
    model = nn.Linear(1, 1, bias=False)
    model.register_buffer("seen", torch.zeros(()))
    with paceline.connect(job, name="w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        for (item,) in optimizer.steps(paceline.Pass("all", 4, 1)):
            optimizer.zero_grad()
            model.seen += 1
            model.weight.sum().backward()
            if is_stopped and item == 2:
                optimizer.ticket.wait()
                sys.settrace(signal_at_push)
            optimizer.step()
    results.put(model.seen.item())


def main(job, *_):
    results = forks.mp.SimpleQueue()
    forks.start(script, job, True, results).join()
    need(results.empty(), "the signal")
    forks.finish(forks.start(script, job, False, results))
    print(f"expected a count of 4; seen {(seen := results.get())}")
    return seen != 4


if __name__ == "__main__":
    conclude(on_cluster, main)
