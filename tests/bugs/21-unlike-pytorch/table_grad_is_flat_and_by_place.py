"""A converted embedding's .grad is a flat list of the rows that were looked up, with no ids. Most
code that treats it as PyTorch's (rows, dim) matrix is not refused, and changes the wrong weights.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude

BATCHES = [torch.tensor([0, 4, 5]), torch.tensor([6, 7, 8])] * 2


def frozen_rows(model, backward, ids):
    """Keeps rows 0 to 2 fixed."""
    backward(ids)
    model.weight.grad.index_fill_(0, torch.tensor([0, 1, 2]), 0)


def two_tasks(model, backward, ids):
    """Takes each task's gradient by itself, and adds them, as gradient surgery does."""
    backward(ids)
    first = model.weight.grad.clone()
    model.zero_grad()
    backward(ids + 1)
    model.weight.grad.add_(first)


def unit_rows(model, backward, ids):
    backward(ids)
    gradient = model.weight.grad
    gradient.div_(gradient.norm(dim=-1, keepdim=True).clamp(min=1e-6))


def scaled(model, backward, ids):
    backward(ids)
    model.weight.grad.mul_(0.5)


CASES, CONTROLS = [frozen_rows, two_tasks, unit_rows], [scaled]


def train(case, worker):
    torch.manual_seed(0)
    model, batches = nn.Embedding(10, 4), BATCHES
    if worker:
        pt.convert(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
        batches = optimizer.steps(BATCHES)
    for batch in batches:
        optimizer.zero_grad()
        case(model, lambda ids: model(ids).square().sum().backward(), batch)
        optimizer.step()
    return model.weight.detach().clone()


def main(control):
    wrong = 0
    for case in CONTROLS if control else CASES:
        expected = train(case, None)
        with paceline.local_cluster(shards=1, replicas=1, durability="memory") as job:
            try:
                with paceline.connect(job) as worker:
                    seen = train(case, worker)
            except paceline.InvalidArgument as error:
                print(f"{case.__name__}: refused, which the promise allows: {error}")
                continue
        gap = float((seen - expected).abs().max())
        print(f"{case.__name__}: expected PyTorch's weights; the largest difference is {gap:.4f}")
        wrong += gap > 1e-4
    return int(wrong > 0)


if __name__ == "__main__":
    conclude(main, CONTROL)
