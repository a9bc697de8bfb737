"""add_param_group fails in mid-run if the new group has another weight_decay (or eps, or second
beta) than the first.

A head is trained, and then the body is thawed into a group with no decay, as is usual for biases
and norms. That raises "table ... cannot be declared as", which names no remedy. The job cannot go
on so even if the script is rewritten to make both groups at the top, since the body's table, which
was never trained, keeps the guessed formula.
Kind: broken promise
Needs: plain use
Promise: A6 and A62 (docs/pytorch.md: "add_param_group ... work as in PyTorch";
  docs/pytorch-models.md, Optimizers)
Cause: python/paceline/torch/loop/groups.py:Groups.rule_of declares a weight that is in no group
  with the first group's formula, and a table's formula cannot change.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def train(worker):
    torch.manual_seed(0)
    body, head = model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 1))
    body.requires_grad_(False)
    optimizer, batches = torch.optim.AdamW(head.parameters(), lr=0.1), list(torch.randn(5, 4, 2))
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
    for epoch in range(2):
        if epoch == 1:
            body.requires_grad_(True)
            own = {} if verdict.CONTROL else {"weight_decay": 0.0}
            optimizer.add_param_group({"params": body.parameters(), "lr": 0.01, **own})
        for x in optimizer.steps(batches) if worker else batches:
            optimizer.zero_grad()
            (model(x) - 1).square().mean().backward()
            optimizer.step()
    return model.state_dict()


def main(job, *_):
    try:
        with paceline.connect(job) as worker:
            got = train(worker)
    except ValueError as error:
        print("raised:", error)
        return "group" not in str(error)  # A refusal that says what to write would do.
    return any(not torch.allclose(it, got[name], atol=1e-4) for name, it in train(None).items())


verdict.conclude(verdict.on_cluster, main)
