"""A lone worker moves an average of a weight, in a buffer, after every second step(). Such a step
is dropped, its batch comes again, and the average moves twice.
"""

# Open: expected to fail.

import subprocess

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm, self.top = nn.BatchNorm1d(1, momentum=0.5), nn.Linear(1, 1)
        self.register_buffer("kept", torch.zeros(()))

    def forward(self, x):
        return self.top(self.norm(x)).sum()


def script(job):
    torch.manual_seed(0)
    model = Model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job, name="w"))
    has_fault = job and not CONTROL
    for index in optimizer.steps(range(5)) if job else range(5):
        model(torch.tensor([[0.0], [2.0 * index]])).backward()
        if has_fault and index == 3:
            has_fault = False
            subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
        optimizer.step()
        optimizer.zero_grad()
        if index % 2:
            model.kept.lerp_(model.top.bias.detach().sum(), 0.5)
    values = model.kept, model.norm.running_mean, model.top.bias
    return [round(it.item(), 4) for it in values]


def main(job, *_):
    expected, seen = script(None), script(job)
    print(f"The buffer, the running mean and a weight in PyTorch: {expected}, in Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
