"""With accumulate=4, a table's gradient that is cleared before each step() must not be trained.

`table.weight.grad = None` before step() holds an embedding still in PyTorch, as in a warm-up. With
--unused it is a dense parameter's, which each group's last batch leaves out. The control has no
accumulation.
"""
# Variants: --unused

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

K = 1 if verdict.CONTROL else 4


def train(worker):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(3, 2), nn.Linear(2, 1), nn.Linear(1, 1))
    optimizer, batches = torch.optim.SGD(model.parameters(), lr=0.1), [torch.arange(3)] * 40
    if worker:
        optimizer = pt.Optimizer(optimizer, pt.convert(model), worker)
        batches = optimizer.steps(batches, accumulate=K)
    for i, ids in enumerate(batches, 1):
        layers = model[:2] if "--unused" in sys.argv and i % 4 == 0 else model
        ((layers(ids) - 1).square().mean() / K).backward()
        if i % K == 0 or worker:
            model[2 if "--unused" in sys.argv else 0].weight.grad = None
            optimizer.step()
            optimizer.zero_grad()
    return model.state_dict()


def main(job, *_):
    with paceline.connect(job) as worker:
        got = train(worker)
    off = {name: round((it - got[name]).abs().max().item(), 5) for name, it in train(None).items()}
    print("off from PyTorch by", off)
    return max(off.values()) > 1e-4


verdict.conclude(verdict.on_cluster, main)
