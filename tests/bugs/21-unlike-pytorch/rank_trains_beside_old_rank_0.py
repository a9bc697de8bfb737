"""A job with no step is relaunched with another seed, while its old rank 0 still counts as
connected. Rank 1 takes a step before the new rank 0 comes, which then silently goes on from the
first launch's weights. A refusal would be fine. With --control the old rank 0 has left.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def launch(worker, seed, rank, steps):
    """Gives whether the model has the weights that it drew."""
    torch.manual_seed(seed)
    model = nn.Linear(16, 16, bias=False)
    drawn = model.weight.detach().clone()
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1e-6), model, worker, rank=rank)
    for _ in optimizer.steps(range(steps)):
        model.weight.sum().backward()
        optimizer.step()
    return torch.allclose(model.weight, drawn, atol=1e-3)


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="async", **patient) as job:
        with paceline.connect(job) as old:
            launch(old, seed=1, rank=0, steps=0)
            if CONTROL:
                old.close()
            with paceline.connect(job) as worker:
                launch(worker, seed=2, rank=1, steps=1)
        with paceline.connect(job) as worker:
            try:
                has_own = launch(worker, seed=2, rank=0, steps=0)
            except paceline.InvalidArgument as error:
                print("refused:", error)
                return False
    print(f"expected the relaunch's weights, or an error; it has them: {has_own}")
    return not has_own


if __name__ == "__main__":
    conclude(main)
