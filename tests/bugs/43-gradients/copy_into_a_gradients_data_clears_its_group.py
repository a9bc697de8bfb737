"""With own_gradients=True, a script runs `p.grad.data = torch.tensor(p.grad)` amid a group. The
group's earlier batches must stay. With --used the batch has used p. The control copies by clone().

Promise: what a script does to .grad has PyTorch's effect or is refused.
"""
# Variants: --used

import sys

import torch

import paceline
import paceline.torch as pt

import verdict


def train(worker, control):
    model = torch.nn.ParameterList([torch.zeros(2), torch.zeros(2)])
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    batches = [8, 1 if "--used" in sys.argv else None, 2]
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker, own_gradients=True)
        batches = optimizer.steps(batches, accumulate=3)
    p, q = model
    for at, used in enumerate(batches):
        (q if used is None else p * used + q).sum().backward()
        if at == 1 and p.grad is not None:
            p.grad.data = p.grad.clone() if control else torch.tensor(p.grad)
        if at == 2 or worker:
            optimizer.step()
    return model.state_dict()["0"].tolist()


def main(job, _, control):
    with paceline.connect(job) as worker:
        try:
            seen = train(worker, control)
        except paceline.InvalidArgument as error:
            seen = error
    print("PyTorch:", expected := train(None, control), "the job:", seen)
    return seen != expected


verdict.conclude(verdict.on_patient_cluster, main)
