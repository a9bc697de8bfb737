"""The job is rolled back in the middle of a step, to a checkpoint from before its scheduler had a
table. step() then fails with "unknown table". With --control the script has no scheduler.
"""

import subprocess

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

ITEMS = 6


def main(job, folder, control):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, paceline.connect(job))
    schedules = [] if control else [torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)]
    paceline.checkpoint(folder / "start", job)
    roll_back = ["paceline", "restore", folder / "start", "--replace", "--job", job]
    try:
        for index, items in enumerate(optimizer.steps(paceline.Pass("day", ITEMS, 1))):
            optimizer.zero_grad()
            model(torch.eye(ITEMS)[items]).sum().backward()
            if index == 3:
                subprocess.run(roll_back, check=True)
            optimizer.step()
            for each in schedules:
                each.step()
    except paceline.InvalidArgument as error:
        print(f"expected the loop to go on; seen: {error}")
        return True
    expected = [-(1 if control else 0.5**index) for index in range(ITEMS)]
    print(f"expected {expected}\nseen {model.weight[0].tolist()}")
    return model.weight[0].tolist() != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
