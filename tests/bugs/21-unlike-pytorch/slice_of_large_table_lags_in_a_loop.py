"""A slice of a table of over 2^20 weights, or a NumPy array over it, follows the training only as a
loop ends. Within the loop it silently has older values. The control's table is smaller.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def main(job, *_):
    model = nn.Embedding.from_pretrained(torch.zeros(2**14 + (not CONTROL), 64), freeze=False)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(pt.convert(model).parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker)
        array, seen = model.weight.detach().numpy(), []
        for _ in optimizer.steps(range(2)):
            optimizer.zero_grad()
            (-model(torch.tensor([0]))).sum().backward()
            optimizer.step()
            seen.append(float(array[0, 0]))
    print(f"expected [1.0, 2.0]; seen {seen}")
    return seen != [1, 2]


if __name__ == "__main__":
    conclude(on_cluster, main)
