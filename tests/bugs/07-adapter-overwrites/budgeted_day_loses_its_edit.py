"""A daily script halves the weights, trains on a folder's new files until its budget of steps is
used, and closes. From the second day on its edit is silently discarded, as if it had been
restarted. With --control the loop runs to the end of the files.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def daily(job, folder):
    model = nn.Linear(2, 1, bias=False)
    nn.init.constant_(model.weight, 8)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        with optimizer.editing(), torch.no_grad():
            model.weight.mul_(0.5)
        for index, _ in enumerate(optimizer.steps(paceline.FilePass("logs", folder, batch=1))):
            optimizer.zero_grad()
            model(torch.tensor([1.0, 0.0])).sum().backward()
            optimizer.step()
            if index == 2 and not CONTROL:
                break


def main(job, folder, _):
    for day in range(3):
        (folder / f"{day}.txt").write_text(f"{day}\n" * 4)
        daily(job, str(folder))
    seen = paceline.observe(job).read({"weight": None})["weight"].ravel()[1]
    print(f"expected 8, halved three times; seen {seen}")
    return seen != 1


if __name__ == "__main__":
    conclude(on_cluster, main)
