"""A guard counts a gradient's finite values and compares that with its numel(). For a converted
table the sum counts the absent rows and numel() does not, so every step is silently skipped.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def count_bad(gradient):
    if CONTROL:
        return int((~gradient.isfinite()).sum())
    return gradient.numel() - int(gradient.isfinite().sum())


def script(worker):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(20, 4), nn.Linear(4, 1))
    model = pt.convert(model) if worker else model
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, worker) if worker else optimizer
    batches, counts = torch.arange(12).view(4, 3), []
    for ids in optimizer.steps(batches) if worker else batches:
        optimizer.zero_grad()
        model(ids).square().mean().backward()
        counts.append(sum(count_bad(it.grad) for it in model.parameters()))
        if not counts[-1]:
            optimizer.step()
    return counts, round(model[1].bias.item(), 4)


def main():
    expected = script(None)
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        seen = script(worker)
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(main)
