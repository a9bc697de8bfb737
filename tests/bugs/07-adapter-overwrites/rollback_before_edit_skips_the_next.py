"""A lone worker decays its weights in editing() before each step, and the job is rolled back.

The rollback comes within a batch, before its edit, which is rightly undone. But it is taken for
written, so the edit of the first batch after the rollback is skipped. In the control the rollback
comes after the batch's edit.
"""

import contextlib
import subprocess

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(job, folder):
    nn.init.ones_((model := nn.Linear(1, 1, bias=False)).weight)
    optimizer, editing = torch.optim.SGD(model.parameters(), lr=1), contextlib.nullcontext
    commands = {}
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))
        editing = optimizer.editing
        commands = {2: ["checkpoint"], 4.5 if CONTROL else 4: ["restore", "--replace"]}

    def operate(moment):
        if command := commands.pop(moment, None):
            optimizer.ticket.wait()
            subprocess.run(["paceline", *command, folder / "saved", "--job", job], check=True)

    for (item,) in optimizer.steps(paceline.Pass("all", 5, 1)) if job else zip(range(5)):
        operate(item)
        with editing(), torch.no_grad():
            model.weight.mul_(0.5)
        operate(item + 0.5)
        optimizer.zero_grad()
        (-model.weight.sum()).backward()
        optimizer.step()
    return model.weight.item()


def main(job, folder, _):
    expected, seen = script(None, folder), script(job, folder)
    print(f"PyTorch: {expected}, Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
