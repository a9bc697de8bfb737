"""Every rank scores its trained model, and then loads a checkpoint. One rank is late.

It scores the other's load, for which it should be refused. But its scoring function begins with
`model.to(device)`, or with --names a look at the keys of a state_dict(), which hides the use that
follows. The control does neither, and is refused.
"""

# Variants: --names

import copy
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def score_and_load(model, best):
    if "--names" in sys.argv and not CONTROL:
        assert model.state_dict().keys() == best.keys()
    elif not CONTROL:
        model.to("cpu")
    with torch.no_grad():
        learnt = (best["bias"] - model(torch.zeros(2))).item()
    try:
        model.load_state_dict(best)
    except paceline.InvalidArgument as error:
        print(f"Refused: {error}")
        return True
    print(f"The score is {learnt:.2f}, and 0.40 under DDP")
    return abs(learnt - 0.4) < 1e-4


def script(job, rank, _, has_loaded):
    torch.manual_seed(0)
    model = nn.Linear(2, 1)
    best = copy.deepcopy(model.state_dict())
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank)
    for index in optimizer.steps(range(4)):
        optimizer.zero_grad()
        model(torch.ones(2)).sum().backward()
        optimizer.step()
        if index == 3 and rank == 1:
            forks.wait(has_loaded)
        if index == 3 and "--names" not in sys.argv:
            holds = score_and_load(model, best)
            has_loaded.set()
    if "--names" in sys.argv:
        holds = score_and_load(model, best)
        has_loaded.set()
    return holds


def main():
    results, shared = forks.mp.SimpleQueue(), (forks.mp.Barrier(2), forks.mp.Event())

    def run(job, rank):
        results.put(script(job, rank, *shared))

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    return not (results.get() and results.get())


if __name__ == "__main__":
    conclude(main)
