"""With accumulate=3, a script clears its gradients amid a group with p.grad = zeros_like(p).
PyTorch drops the group's first batch. The job trains it, with no error.

The control uses zero_().
Promise: docs/pytorch.md: PyTorch's result, or an error
"""
# Open: wrong answer.

import torch

import paceline
import paceline.torch as pt

import verdict


def make():
    model = torch.nn.ParameterList([torch.zeros(1)])
    return model, torch.optim.SGD(model.parameters(), lr=3)


def clear(weight):
    if verdict.CONTROL:
        weight.grad.zero_()
    else:
        weight.grad = torch.zeros_like(weight)


def train(model, optimizer, batches):
    for count, value in enumerate(batches, 1):
        if count == 2:
            clear(model[0])
        (-model[0] * value / 3).backward()
        if count == 3:
            optimizer.step()
    return round(model[0].item(), 2)


def main(job, scratch, control):
    batches = [1, 10, 100]
    expected = train(*make(), batches)
    model, sgd = make()
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(sgd, model, worker)
            got = train(model, optimizer, optimizer.steps(batches, accumulate=3))
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return control
    print(f"PyTorch: {expected}; the job: {got}")
    return got != expected


verdict.conclude(verdict.on_patient_cluster, main)
