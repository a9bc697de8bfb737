"""A script with a scheduler decays its weights in editing() after each step(). It is killed after
its first step. The restart's trial step makes the edit, and so does that batch when it comes again.
In the control there is no scheduler, and so no trial step.
"""

# Variants: --before --accumulate

import os
import signal
import subprocess
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, need, on_cluster

STEPS, EVERY = 4, 2 if "--accumulate" in sys.argv else 1


def train(job, is_killed):
    model = nn.Linear(2, 1, bias=False)
    nn.init.ones_(model.weight)
    with paceline.connect(job, name="w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
        scheduler = None if CONTROL else torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)

        def decay():
            with optimizer.editing(), torch.no_grad():
                model.weight.mul_(0.5)

        for i, _ in enumerate(optimizer.steps(paceline.Pass("day", STEPS * EVERY, 1)), 1):
            if "--before" in sys.argv:
                decay()
            model(torch.tensor([1.0, 0.0])).sum().backward()
            if i % EVERY:
                continue
            optimizer.step()
            optimizer.zero_grad()
            if scheduler:
                scheduler.step()
            if "--before" not in sys.argv:
                decay()
            if is_killed:
                model.weight.sum().item()  # The step is saved.
                os.kill(os.getpid(), signal.SIGKILL)


def main(job, _folder, _control):
    first = subprocess.run([sys.executable, __file__, "--child", str(job), *sys.argv[1:]])
    need(first.returncode == -signal.SIGKILL, "the kill")
    train(job, False)
    weight = paceline.observe(job).read({"weight": None})["weight"].ravel()[1]
    print(f"a weight that only decays: expected {0.5**STEPS}, seen {weight}")
    return weight != 0.5**STEPS


if __name__ == "__main__":
    train(sys.argv[2], True) if "--child" in sys.argv else conclude(on_cluster, main)
