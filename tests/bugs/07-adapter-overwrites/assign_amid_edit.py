"""A worker clamps a weight from 100 to 5 in editing(). Before its block ends,
another assigns 0 to that weight, and a step adds 1. The weight falls below -90. It must hold
about 1, or 6 if the edit counts as the later one.
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def main(control):
    with (
        paceline.local_cluster(replicas=1, mode="async", silent_timeout=600) as job,
        paceline.connect(job) as editor,
        paceline.connect(job) as other,
    ):
        model = torch.nn.Linear(1, 1)
        torch.nn.init.constant_(model.bias, 100)
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1.0), model, editor, run="day"
        )
        with contextlib.suppress(paceline.InvalidArgument), optimizer.editing("clamp"):
            model.bias.data.clamp_(-5, 5)
            if not control:
                other.assign({"bias": [0]})
            other.begin().push({"bias": [-1]}).wait(60)
        bias = paceline.observe(job).read({"bias": None})["bias"].item()
    print(f"expected: over 0, and 6 at most\nseen: {bias}")
    return 0 if 0 < bias <= 6 else 1


if __name__ == "__main__":
    conclude(main, CONTROL)
