"""A script catches its crash between two loops, and ends with `raise SystemExit(1)`. That counts as
an end, so its restart makes the edit before the first loop again. The control calls sys.exit(1).
"""

# Open: expected to fail.

import subprocess
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, need, on_cluster


def edit_and_train(job):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        with optimizer.editing(), torch.no_grad():
            model.weight += 100
        for _ in optimizer.steps(paceline.Pass("first", 1, 1)):
            (-model.weight).sum().backward()
            optimizer.step()


def main(job, *_):
    crashed = subprocess.run([sys.executable, *sys.argv, "--crash", job], check=False)
    need(crashed.returncode == 1, "the first launch exits with 1")
    try:
        edit_and_train(job)
    except paceline.InvalidArgument as error:
        print("refused:", error)
    (weight,) = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected one edit of 100 and a step of 1; the weight is {weight}")
    return weight != 101


if __name__ == "__main__":
    if "--crash" in sys.argv:
        edit_and_train(sys.argv[-1])
        if CONTROL:
            sys.exit(1)
        raise SystemExit(1)
    conclude(on_cluster, main)
