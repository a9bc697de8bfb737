"""Every rank sets a buffer in each step, as an annealed temperature or a teacher's moving average.
In lockstep the read that comes with the model's call silently puts the older value back on the
ranks but 0, which then compute their gradients with it. Under DDP all have rank 0's value.
"""

# Variants: --after-step

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

AFTER = "--after-step" in sys.argv


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows, self.bias = nn.Embedding(6, 1), nn.Parameter(torch.zeros(1))
        nn.init.zeros_(self.rows.weight)
        self.register_buffer("temperature", torch.ones(()), persistent=not CONTROL)

    def forward(self, ids):
        return (self.rows(ids) + self.bias).sum() * self.temperature


def script(job, rank):
    model = Model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    if job:
        worker = paceline.connect(job)
        optimizer = pt.Optimizer(optimizer, pt.convert(model), worker, rank=rank)
    for count in optimizer.steps(range(6)) if job else range(6):
        if not AFTER:
            model.temperature.fill_(count + 1)
        optimizer.zero_grad()
        (-model(torch.tensor([count]))).backward()
        optimizer.step()
        if AFTER:
            model.temperature.add_(1)
    rows = model.rows.weight.flatten().tolist()
    if job:
        worker.close()
    return rows


def main():
    results = forks.mp.SimpleQueue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*(forks.start(lambda it: results.put(script(job, it)), r) for r in range(2)))
    expected, seen = script(None, 0), results.get()  # The ranks have equal batches.
    print(f"DDP:      {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(main)
