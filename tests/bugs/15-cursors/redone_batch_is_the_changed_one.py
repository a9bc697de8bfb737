"""A batch whose step was dropped is handed out again as the loop's body left it. A body that
prepares its batch in place, here `batch /= 10`, so trains it with other values, and with no error.
The result should be that of one process, also through faults."""

import subprocess

import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def train(job, fault):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.connect(job, name="w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for index, batch in enumerate(optimizer.steps(DataLoader(torch.full((5, 1), 100.0)))):
            batch /= 10
            optimizer.zero_grad()
            (-model(batch)).sum().backward()
            if fault and index == 2:  # As when a step stalls, or the process is paused.
                subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
            optimizer.step()


def main(control):
    with paceline.local_cluster(shards=1, replicas=1, durability="memory") as job:
        train(job, fault=not control)
        weight = float(paceline.observe(job).read({"weight": None})["weight"][0])
    print(f"expected 5 batches of 10, so 50, and the job has {weight}")
    return int(weight != 50)


if __name__ == "__main__":
    conclude(main, CONTROL)
