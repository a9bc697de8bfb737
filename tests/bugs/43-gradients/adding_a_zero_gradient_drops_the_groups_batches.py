"""With own_gradients and accumulate=3, a script adds each batch's gradient with `p.grad += g`.
Where one g is all zero, as of a hinge that is met, the group's earlier batches are dropped for that
parameter, with no error.

With --threshold, it calls backward() and zeroes tiny values, and the second batch uses one layer.
In the control every batch has a gradient for both. 0.8.0 and d573471f give PyTorch's result.
Kind: wrong answer
Needs: plain use
Promise: A1, A13 and A16
"""
# Variants: --threshold

import sys

import torch

import paceline
import paceline.torch as pt

import verdict


def make():
    model = torch.nn.ParameterList([torch.zeros(1), torch.zeros(1)])
    return model, torch.optim.SGD(model.parameters(), lr=3)


def train(model, optimizer, batches):
    for count, uses_first in enumerate(batches, 1):
        if "--threshold" in sys.argv:
            ((model[0] + model[1] if uses_first else model[1]) / 3).backward()
            for weight in model:
                if weight.grad is not None:
                    weight.grad[weight.grad.abs() < 1e-6] = 0
        else:
            gradients = torch.autograd.grad((model[0] * uses_first + model[1]) / 3, list(model))
            for weight, gradient in zip(model, gradients, strict=True):
                if weight.grad is None:
                    weight.grad = gradient.clone()
                else:
                    weight.grad += gradient
        if count % 3 == 0 or isinstance(optimizer, pt.Optimizer):
            optimizer.step()
            optimizer.zero_grad()
    return [round(it.item(), 4) for it in model]


def main(job, scratch, control):
    batches = [1, int(control), 1]
    expected = train(*make(), batches)
    model, sgd = make()
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd, model, worker, own_gradients=True)
        got = train(model, optimizer, optimizer.steps(batches, accumulate=3))
    print(f"PyTorch: {expected}; the job: {got}")
    return got != expected


verdict.conclude(verdict.on_patient_cluster, main)
