"""Among workers with no ranks, the second brings a warm start that it wrote through .data. The job
silently keeps the first's random weights. The control loads it with load_state_dict().
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


def wrap(model, worker):
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)


def main(home):
    cold, warm = (nn.Linear(1, 1, bias=False) for _ in range(2))
    if CONTROL:
        warm.load_state_dict({"weight": torch.full((1, 1), 7.0)})
    else:
        warm.weight.data.fill_(7)
    with paceline.local_cluster(1) as job, paceline.connect(job) as first:
        wrap(cold, first)
        with paceline.connect(job) as second:
            try:
                wrap(warm, second)
            except paceline.InvalidArgument as error:
                print("refused:", error)
                return False
            weight = warm.weight.item()
    print(f"expected: the warm start's weight, 7, or an error\nseen: {weight}")
    return weight != 7


if __name__ == "__main__":
    conclude(in_folder, main)
