"""A parameter that is moved to another group, or a group that is replaced, keeps its old rate."""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def moved_to_new_group(model, optimizer):
    """The usual way to give one layer a lower rate from some epoch on."""
    groups = optimizer.param_groups
    groups[0]["params"] = [each for each in groups[0]["params"] if each is not model.bias]
    optimizer.add_param_group({"params": [model.bias], "lr": 0.001})


def group_replaced(model, optimizer):
    optimizer.param_groups[0] = {**optimizer.param_groups[0], "lr": 0.001}


def rate_set_in_place(model, optimizer):
    optimizer.param_groups[0]["lr"] = 0.001


CASES = [moved_to_new_group, group_replaced]
CONTROLS = [rate_set_in_place]


def train(case, worker):
    torch.manual_seed(0)
    model, batches = nn.Linear(2, 1), [torch.ones(1, 2)] * 10
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
    for epoch in range(2):
        if epoch == 1:
            case(model, optimizer)
        for batch in optimizer.steps(batches) if worker else batches:
            optimizer.zero_grad()
            model(batch).sum().backward()
            optimizer.step()
    return nn.utils.parameters_to_vector(model.parameters()).detach()


def main(control):
    wrong = 0
    for case in CONTROLS if control else CASES:
        expected = train(case, None)
        with paceline.local_cluster(shards=1, replicas=1, durability="memory") as job:
            try:
                with paceline.connect(job) as worker:
                    seen = train(case, worker)
            except ValueError as error:
                print(f"{case.__name__}: refused, which the promise allows: {error}")
                continue
        gap = float((seen - expected).abs().max())
        print(f"{case.__name__}: expected PyTorch's weights; the largest difference is {gap:.4f}")
        wrong += gap > 1e-4
    return int(wrong > 0)


if __name__ == "__main__":
    conclude(main, CONTROL)
