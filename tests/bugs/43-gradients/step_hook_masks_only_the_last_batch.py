"""With accumulate=4, a step pre-hook that masks the gradient reaches only the group's last batch,
so pruned weights train.

In PyTorch the hook sees the whole group's gradient, and the masked weights stay at 0. Here three of
four batches pass it by, with no error. The same mask by hand before step() is refused. The control
has no accumulation.
Kind: wrong answer
Needs: plain use
Promise: A6 ("step hooks work as in PyTorch"), A2 and A16 (docs/pytorch.md, Porting a script, and
  rule 2)
Cause: python/paceline/torch/loop/open_step.py:OpenStep.step runs Tally.require_changed_alike before
  _push runs the hooks, and by then earlier batches have left .grad for Tally.sum. A hook that only
  logs the norm is misled too.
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
        if i % K == 0:
            optimizer.step()
            optimizer.zero_grad()
    return model.weight.detach().clone()


def main(job, *_):
    try:
        with paceline.connect(job) as worker:
            got = train(worker)
    except ValueError as error:
        print("refused:", error)
        return False
    print("PyTorch:", train(None), "the job:", got)
    return not torch.allclose(got, train(None), atol=1e-4)


verdict.conclude(verdict.on_cluster, main)
