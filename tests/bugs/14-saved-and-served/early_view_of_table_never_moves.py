"""A model keeps `embedding.weight.detach()` from its __init__, to score against all items with no
gradient. In PyTorch that view follows the weights. Under the adapter it keeps the initial ones.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def kept_view(model):
    items = model.weight.detach()
    return lambda: items


def fresh_view(model):
    return lambda: model.weight.detach()


CASES, CONTROLS = [kept_view], [fresh_view]


def train(case, worker):
    torch.manual_seed(0)
    model, batches = nn.Embedding(10, 4), [torch.arange(10)] * 5
    items = case(model)
    if worker:
        pt.convert(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
        batches = optimizer.steps(batches)
    for batch in batches:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(batch) @ items().T, batch.roll(1)).backward()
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
