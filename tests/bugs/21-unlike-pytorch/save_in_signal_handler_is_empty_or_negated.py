"""A script saves its model in its SIGTERM handler, as before a preemption. If the signal comes
while the adapter's own code runs, the file silently has an empty table, or every dense weight with
the wrong sign. At other moments the save raises that the step is over.
"""

import os
import random
import signal
import time
from collections import Counter

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster


def script(job, path, is_training):
    model = nn.Sequential(nn.Embedding(10, 2), *(nn.Linear(2, 2) for _ in range(4)))
    for it in model.parameters():
        nn.init.ones_(it)
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-8)  # So all stay near 1.
    worker = paceline.connect(job, name="w")
    optimizer = pt.Optimizer(optimizer, pt.convert(model), worker)
    signals = []

    def save_and_exit(*_):
        try:
            torch.save(model.state_dict(), path)
        except paceline.Error as error:
            print(error)
        os._exit(0)

    signal.signal(signal.SIGTERM, (lambda *_: signals.append(1)) if CONTROL else save_and_exit)
    for batch in optimizer.steps(range(10**6)):
        optimizer.zero_grad()
        model(torch.arange(10)).mean().backward()
        optimizer.step()
        if batch == 2:
            is_training.set()
        if signals:
            save_and_exit()


def judge(path):
    if not path.exists():
        return "not saved"
    weights = torch.load(path, weights_only=False).values()
    if any((it < 0).any() for it in weights):
        return "negated"
    return "sound" if all(it.numel() for it in weights) else "empty table"


def main(job, folder, _):
    seen, deadline = Counter(), time.monotonic() + 40
    while time.monotonic() < deadline and not (seen["negated"] and seen["empty table"]):
        path, is_training = folder / f"{seen.total()}.pt", forks.mp.Event()
        worker = forks.start(script, job, path, is_training)
        forks.wait(is_training)
        time.sleep(random.uniform(0, 0.03))
        worker.terminate()
        forks.finish(worker)
        seen[judge(path)] += 1
    print(dict(seen))
    return seen.total() > seen["sound"]


if __name__ == "__main__":
    conclude(on_cluster, main)
