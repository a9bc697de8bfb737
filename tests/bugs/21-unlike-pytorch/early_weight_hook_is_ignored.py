"""A gradient hook that a model puts on its embedding's weight in __init__ is neither refused nor
given the gradient, so the rows that it freezes are trained. The manual says that such a hook is
refused.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def first_rows_frozen(model):
    mask = (torch.arange(10) >= 5).float()[:, None]
    # PyTorch may call a hook with None, so careful ones allow for it.
    model.weight.register_hook(lambda gradient: None if gradient is None else gradient * mask)


def no_hook(model):
    pass


CASES, CONTROLS = [first_rows_frozen], [no_hook]


def train(case, worker):
    torch.manual_seed(0)
    model, batches = nn.Embedding(10, 4), [torch.arange(10)] * 5
    case(model)
    if worker:
        pt.convert(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
        batches = optimizer.steps(batches)
    for batch in batches:
        optimizer.zero_grad()
        model(batch).sum().backward()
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
