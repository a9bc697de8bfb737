"""A script overwrites each .grad in place with what torch.autograd.grad gave, as gradient surgery
and meta-learning do, so it has nothing to clear. Its second step() is refused: "has not cleared
its gradients". With --mul it clears by `grad.data.mul_(0)` and uses backward(). With --control it
calls zero_grad() too.
"""
# Variants: --mul

import copy
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster


def train(model, optimizer, batches, control):
    parameters = list(model.parameters())
    for batch in batches:
        if control:
            optimizer.zero_grad()
        loss = model(batch).square().mean()
        if "--mul" in sys.argv:
            for each in parameters:
                if each.grad is not None:
                    each.grad.data.mul_(0)
            loss.backward()
        else:
            for each, grad in zip(parameters, torch.autograd.grad(loss, parameters), strict=True):
                if each.grad is None:
                    each.grad = grad.clone()
                else:
                    each.grad.copy_(grad)
        optimizer.step()


def main(job, scratch, control):
    model, batches = nn.Linear(3, 1), list(torch.randn(5, 4, 3))
    plain = copy.deepcopy(model)
    train(plain, torch.optim.SGD(plain.parameters(), 0.1), batches, control)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker)
        try:
            train(model, optimizer, optimizer.steps(batches), control)
        except paceline.InvalidArgument as error:
            print(f"refused: {error}")
            return True
        print(f"expected {plain.weight.tolist()}\nseen {model.weight.tolist()}")
        return not torch.allclose(model.weight, plain.weight, atol=1e-5)


if __name__ == "__main__":
    conclude(on_cluster, main)
