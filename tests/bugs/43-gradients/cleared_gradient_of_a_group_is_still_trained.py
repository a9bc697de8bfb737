"""With accumulate=4, a table's gradient that is cleared before step() is still trained, for three
batches of four.

`table.weight.grad = None` before step() holds an embedding still in PyTorch, as in a warm-up. Here
its rows move, with no error. For a dense parameter the same line is refused, unless the last batch
left that layer out (--unused). zero_grad() amid a group, as after a bad batch, likewise drops
nothing (--zero-grad). The control has no accumulation.
Kind: wrong answer
Needs: plain use
Promise: A1, A2, A13 and A18 (docs/pytorch.md, rules 1 and 2)
Cause: python/paceline/torch/loop/tally.py:Tally.require_changed_alike looks only at dense gradients
  that the last batch made. Table.grad's setter, RowGradient's zero_() and Optimizer.zero_grad do
  not reach Tally.sum.
"""
# Variants: --unused --zero-grad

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
        if "--zero-grad" in sys.argv and i % 4 == 3:
            optimizer.zero_grad()
        layers = model[:2] if "--unused" in sys.argv and i % 4 == 0 else model
        ((layers(ids) - 1).square().mean() / K).backward()
        if i % K == 0:
            if "--zero-grad" not in sys.argv:
                model[2 if "--unused" in sys.argv else 0].weight.grad = None
            optimizer.step()
            optimizer.zero_grad()
    return model.state_dict()


def main(job, *_):
    try:
        with paceline.connect(job) as worker:
            got = train(worker)
    except ValueError as error:
        print("refused:", error)
        return False
    off = {name: round((it - got[name]).abs().max().item(), 5) for name, it in train(None).items()}
    print("off from PyTorch by", off)
    return max(off.values()) > 1e-4


verdict.conclude(verdict.on_cluster, main)
