"""A script keeps an array over a table, loads a warm start, and zeroes a row through the array.

The write is neither made nor refused. The control leaves out the load.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(job):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(2, 1))
    optimizer = torch.optim.SGD((pt.convert(model) if job else model).parameters(), lr=1)
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))
    rows = model[0].weight.detach().numpy()
    if not CONTROL:
        model.load_state_dict({"0.weight": torch.full((2, 1), 5.0)})
    rows[0] = 0
    for _ in optimizer.steps(range(2)) if job else range(2):
        optimizer.zero_grad()
        model(torch.arange(2)).sum().backward()
        optimizer.step()
    return model[0].weight[0].item()


def main(job, *_):
    expected, seen = script(None), script(job)
    print(f"PyTorch: {expected}, Paceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
