"""A script trains the head and then the body, each with an Adam, and does the same with that model
in a new job, whose servers have no state. The new job's first optimizer is refused: "the servers
keep the first optimizer's state".

With --one, each job has one Adam.
The control gives the worker another name in the second job.
Kind: needless error
Needs: plain use
Promise: docs/pytorch-models.md#optimizers refuses only what would get an earlier optimizer's state,
  and `optimizer.state`'s refusal advises a new job "to go on with the same weights and no state"
Cause: torch/loop/remote_state.py:_looped knows a job only by its worker's name.
"""
# Variants: --one

import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def train(model, data, worker):
    for layer in [1] if "--one" in sys.argv else [1, 0]:
        optimizer = torch.optim.Adam(model[layer].parameters(), lr=0.05)
        optimizer = pt.Optimizer(optimizer, model, worker) if worker else optimizer
        for batch in optimizer.steps(data) if worker else data:
            model.zero_grad()
            model(batch).square().mean().backward()
            optimizer.step()
    return torch.cat([it.flatten() for it in model.state_dict().values()])


def main(_):
    data = torch.randn(8, 3).split(2)
    model, plain = (nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 1)) for _ in range(2))
    plain.load_state_dict(model.state_dict())
    for name in "trainer", "other" if verdict.CONTROL else "trainer":
        with paceline.local_cluster(1, replicas=1) as job:
            try:
                with paceline.connect(job, name=name) as worker:
                    off = (train(model, data, worker) - train(plain, data, None)).abs().max()
            except paceline.InvalidArgument as error:
                print("refused:", error)
                return True
        print(f"the weights are {off:.6f} from PyTorch's")
    return off > 1e-4


verdict.conclude(verdict.in_folder, main)
