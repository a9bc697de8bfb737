"""Two ranks run epochs(), a repeatable clamp, and then each a pass of its own. Rank 0 dies after
the epochs, and rank 1 finishes. Every restart of rank 0 is refused, so its pass is never trained.

The control makes no clamp.
Promise: a program that follows 0.8.0's manual keeps working, and a restart goes on where it was
Cause: Sequels._add() takes any pass that no rank has begun after the edit for a new day's.
Kind: needless error
"""
# Open: a pass that no rank has begun looks like a new day's.

import os
import subprocess
import sys
from pathlib import Path

import torch

import paceline
import paceline.torch as pt

import verdict


def rank(job, died, clamps):
    model, is_first = torch.nn.ParameterList([torch.zeros(1)]), os.environ["RANK"] == "0"
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, 1.0), model, worker)

        def train(batches):
            for _ in optimizer.steps(batches):
                (-model[0].sum()).backward()
                optimizer.step()

        for _ in optimizer.epochs("run", 2):
            train(range(2))
        if is_first and not died.exists():
            died.touch()
            os._exit(0)  # While it writes a report.
        if clamps:
            with optimizer.editing(repeatable=True):
                model[0].data.clamp_(-100, 100)
        name = f"tune {os.environ['RANK']}"
        train(paceline.Pass(name, 2, 1, fingerprint=name))


def main(job, scratch, control):
    command = [sys.executable, __file__, "rank", job, scratch / "died", *sys.argv[1:]]

    def start(own):
        return subprocess.Popen(command, env=os.environ | {"RANK": own, "WORLD_SIZE": "2"})

    assert not any(it.wait() for it in [start("0"), start("1")])
    codes = [start("0").wait() for _ in range(2)]
    print("rank 0's restarts ended with", codes)
    return any(codes)


if sys.argv[1:2] == ["rank"]:
    rank(sys.argv[2], Path(sys.argv[3]), "--control" not in sys.argv)
else:
    verdict.conclude(verdict.on_cluster, main)
