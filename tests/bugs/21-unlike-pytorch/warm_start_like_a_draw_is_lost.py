"""Among workers with no ranks, the second copies saved weights in through .data, and they look like
another random draw. The job silently keeps the first's. The control uses load_state_dict().
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def wrap(model, worker):
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)


def main(job, *_):
    cold, warm, saved = (nn.Linear(8, 8, bias=False) for _ in range(3))
    if CONTROL:
        warm.load_state_dict(saved.state_dict())
    else:
        warm.weight.data.copy_(saved.weight)
    with paceline.connect(job) as first, paceline.connect(job) as second:
        wrap(cold, first)
        try:
            wrap(warm, second)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
        is_warm = torch.equal(warm.weight, saved.weight)
    print(f"expected: the saved weights, or an error\nseen: it has the saved weights: {is_warm}")
    return not is_warm


if __name__ == "__main__":
    conclude(on_cluster, main)
