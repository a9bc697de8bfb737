"""float64 parameters are kept as float32, with no error."""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


def main(home):
    model = nn.Linear(1, 1, bias=False).double()
    nn.init.constant_(model.weight, 1.0)
    rate = 2.0**-4 if CONTROL else 2.0**-30
    with paceline.local_cluster(1) as job, paceline.connect(job) as worker:
        try:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=rate), model, worker)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
        for batch in optimizer.steps([torch.ones(1).double()] * 8):
            optimizer.zero_grad()
            model(batch).sum().backward()
            optimizer.step()
        weight = model.weight.item()
    print(f"expected: PyTorch's weight, {1 - 8 * rate!r}, or an error\nseen: {weight!r}")
    return weight != 1 - 8 * rate


if __name__ == "__main__":
    conclude(in_folder, main)
