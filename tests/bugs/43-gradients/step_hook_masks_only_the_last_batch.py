"""With accumulate=4, a step pre-hook that masks the gradient must reach all of the group's batches.

In PyTorch the hook sees the whole group's gradient, and the masked weights stay at 0. The control
has no accumulation.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict

K = 1 if verdict.CONTROL else 4
MASK = torch.tensor([[1.0, 0.0]])


def train(worker):
    model = nn.Linear(2, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer, batches = torch.optim.SGD(model.parameters(), lr=0.1), [torch.ones(3, 2)] * 40
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker, own_gradients=True)
        batches = optimizer.steps(batches, accumulate=K)

    def prune(*_):
        model.weight.grad.mul_(MASK)

    optimizer.register_step_pre_hook(prune)
    for i, x in enumerate(batches, 1):
        ((model(x) - 1).square().mean() / K).backward()
        if i % K == 0 or worker:
            optimizer.step()
            optimizer.zero_grad()
    return model.weight.detach().clone()


def main(job, *_):
    with paceline.connect(job) as worker:
        got = train(worker)
    print("PyTorch:", train(None), "the job:", got)
    return not torch.allclose(got, train(None), atol=1e-4)


verdict.conclude(verdict.on_cluster, main)
