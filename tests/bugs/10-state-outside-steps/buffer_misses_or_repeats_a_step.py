"""A lone worker counts its batches in a buffer, as it would keep a moving average or a queue.

By default it does so after step(), and one step is dropped: the change after the last saved step
is lost. With --exit it does so in forward(), and SIGTERM's handler exits before step(): the
loop's end saves the change, though the batch comes again.
"""

# Variants: --exit

import os
import signal
import subprocess
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster

ITEMS, EXITS = 6, "--exit" in sys.argv


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.top = nn.Sequential(nn.BatchNorm1d(1, momentum=0.5), nn.Linear(1, 1))
        self.register_buffer("seen", torch.zeros(()))

    def forward(self, x):
        self.seen += EXITS
        return self.top(x).sum()


def script(job, has_fault):
    model = Model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if job:
        worker = paceline.connect(job, name="w")
        optimizer = pt.Optimizer(optimizer, model, worker)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for batch in optimizer.steps(paceline.Pass("all", ITEMS, 1)) if job else zip(range(ITEMS)):
        optimizer.zero_grad()
        model(torch.tensor([[0.0], [2.0 * int(batch[0])]])).backward()
        if has_fault and batch[0] == 4:
            has_fault = False
            optimizer.ticket.wait()
            if EXITS:
                os.kill(os.getpid(), signal.SIGKILL if CONTROL else signal.SIGTERM)
            elif not CONTROL:
                subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
        optimizer.step()
        model.seen += not EXITS
    return model.seen.item(), round(model.top[0].running_mean.item(), 4)


def main(job, *_):
    results = forks.mp.SimpleQueue()
    if EXITS:
        forks.start(script, job, True).join()
    forks.finish(forks.start(lambda: results.put(script(job, not EXITS))))
    expected, seen = script(None, False), results.get()
    print(f"The count and the running mean in PyTorch: {expected}, in Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
