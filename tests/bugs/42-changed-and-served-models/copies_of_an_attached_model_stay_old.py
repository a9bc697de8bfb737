"""An evaluator attaches a model, and now and then takes copy.deepcopy(model) in snapshot(), to
score or keep. Each copy must have the newest weights, and not those of the first.

The control takes state_dict() at the same place.
Kind: wrong answer (stale)
Needs: plain use
Promise: docs/serving.md#pytorch-models (attach: the servers' newest version)
"""

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def made():
    return nn.Sequential(nn.Embedding(1, 1, _weight=torch.zeros(1, 1)))


def main(job, _, control):
    trained, live, seen, ids = pt.convert(made()), made(), [], torch.tensor([0])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(trained.parameters(), lr=1), trained, worker)
        reader = pt.attach(live, job)
        for _ in range(3):
            for batch in optimizer.steps([ids]):
                (-trained(batch)).sum().backward()
                optimizer.step()
            with reader.snapshot():
                copied = made() if control else copy.deepcopy(live)
            if control:
                copied.load_state_dict(live.state_dict())
            seen.append(copied(ids).item())
    print(f"after 1, 2 and 3 saved steps, the copies give {seen}")
    return seen != [1, 2, 3]


verdict.conclude(verdict.on_cluster, main)
