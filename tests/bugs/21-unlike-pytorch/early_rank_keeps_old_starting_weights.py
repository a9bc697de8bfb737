"""A job with no step is relaunched with another seed, and a rank that is new to it comes before
rank 0. The job keeps the first launch's starting weights. With --late that rank was in the first
launch too, and gives up waiting for rank 0. A refusal would be fine. With --control rank 0 comes
first.
"""

# Variants: --late

import contextlib
import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def launch(job, seed, ranks):
    """Gives the weights that the script drew."""
    with contextlib.ExitStack() as stack:
        optimizers = {}
        for rank in ranks:
            torch.manual_seed(seed)
            model = nn.Linear(16, 16, bias=False)
            drawn = model.weight.detach().flatten().tolist()
            worker = stack.enter_context(paceline.connect(job, f"rank-{rank}"))
            sgd = torch.optim.SGD(model.parameters(), lr=1.0)
            optimizers[rank] = pt.Optimizer(sgd, model, worker, rank=rank)
        for _ in optimizers[0].steps([]):  # A refusal may come as late as this.
            pass
    while any(it["state"] in ("live", "parked") for it in paceline.status(job)["workers"]):
        time.sleep(0.05)
    return drawn


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="async", **patient) as job:
        old = launch(job, 1, [0, 1] if "--late" in sys.argv else [0])
        try:
            new = launch(job, 2, [0, 1] if CONTROL else [1, 0])
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return CONTROL
        seen = paceline.observe(job).read({"weight": None})["weight"].ravel().tolist()
    print(f"expected the relaunch's {new[0]}, not the first launch's {old[0]}; seen {seen[0]}")
    return seen != new


if __name__ == "__main__":
    conclude(main)
