"""A script saves its model in its SIGTERM handler, as before a preemption. If the signal comes
while the adapter's own code runs, the file silently has an empty table, or every dense weight with
the wrong sign. At other moments the save raises that the step is over.
"""

import os
import signal
import sys
from pathlib import Path

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, in_folder


def is_unintercepted(*_):
    return not torch._C._is_torch_function_enabled()


def has_just_pushed(frame, event):
    return event == "return" and frame.f_code is paceline.Step.push.__code__


def script(job, path, is_the_moment):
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

    def trace(frame, event, _):
        if is_the_moment(frame, event):
            signal.raise_signal(signal.SIGTERM)
        return trace

    signal.signal(signal.SIGTERM, (lambda *_: signals.append(1)) if CONTROL else save_and_exit)
    for batch in optimizer.steps(range(5)):
        optimizer.zero_grad()
        model(torch.arange(10)).mean().backward()
        optimizer.step()
        if batch == 2:
            sys.settrace(trace)
        if signals:
            save_and_exit()


def judge(path):
    if not path.exists():
        return "not saved"
    weights = torch.load(path, weights_only=False).values()
    if any((it < 0).any() for it in weights):
        return "negated"
    return "sound" if all(it.numel() for it in weights) else "empty table"


def main(folder):
    seen = []
    for moment in is_unintercepted, has_just_pushed:
        path = Path(folder) / f"{moment.__name__}.pt"
        with paceline.local_cluster(1, replicas=1) as job:
            forks.finish(forks.start(script, job, path, moment))
        seen.append(judge(path))
    print(seen)
    return seen != ["sound"] * 2


if __name__ == "__main__":
    conclude(in_folder, main)
