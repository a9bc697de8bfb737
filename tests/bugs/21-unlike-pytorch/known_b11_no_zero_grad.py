"""A loop that never calls zero_grad() does not add gradients up across steps, as PyTorch does, and
gives no error.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


def main(home):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    with paceline.local_cluster(1) as job, paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
        try:
            for batch in optimizer.steps([torch.ones(1)] * 4):
                if CONTROL:
                    optimizer.zero_grad()
                model(batch).sum().backward()
                optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return CONTROL
        weight, expected = model.weight.item(), -4 if CONTROL else -10
    print(f"expected: PyTorch's weight, {expected}, or an error\nseen: {weight}")
    return weight != expected


if __name__ == "__main__":
    conclude(in_folder, main)
