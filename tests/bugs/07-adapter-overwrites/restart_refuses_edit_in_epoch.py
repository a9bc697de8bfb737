"""Two ranks halve a parameter in the verdict of each epoch of epochs(), which counts once.
The script is launched again for the next day, or with --restart in the middle of its epochs. The
rank that did not write the first launch's first edit takes that old edit for this one, and raises.
"""

# Variants: --restart

import os
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import mp, start
from verdict import CONTROL, conclude, in_folder, need

RESTART = "--restart" in sys.argv


def trainer(job, rank, name, count, errors):
    model = nn.Linear(4, 1)
    model.scale = nn.Parameter(torch.ones(4), requires_grad=False)
    worker = paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker, rank=rank)
    try:
        for epoch in optimizer.epochs(name, count):
            for batch in optimizer.steps(
                paceline.Pass(f"{name}, {epoch}", 64, batch=8, fingerprint="data")
            ):
                optimizer.zero_grad()
                model(torch.ones(len(batch), 4)).square().mean().backward()
                optimizer.step()
            with optimizer.editing(f"{name}, {epoch}"), torch.no_grad():
                model.scale.mul_(0.5)
    except paceline.InvalidArgument as error:
        print(f"rank {rank} in epoch {epoch} of '{name}': {error}", flush=True)
        errors.set()
    worker.close()
    os._exit(0)


def launch(job, name, count):
    errors = mp.Event()
    for process in [start(trainer, job, rank, name, count, errors) for rank in range(2)]:
        process.join(60)
        need(process.exitcode == 0, "a rank ended badly")
    return errors.is_set()


def main(home):
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        need(CONTROL or not launch(job, "day 1", 2), "the first launch was refused")
        refused = launch(job, "day 1", 4) if RESTART or CONTROL else launch(job, "day 2", 2)
        scale = paceline.observe(job).read({"scale": None})["scale"][0]
    print(f"expected: no error, and a scale of 0.0625\nseen: refused={refused}, scale={scale}")
    return refused or scale != 0.0625


if __name__ == "__main__":
    conclude(in_folder, main)
