"""A late rank calls model.type(torch.float32), which changes and shows nothing, before the load
that every rank makes. It is refused for using the weights. --control leaves that call out.
"""

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, barrier, has_loaded):
    torch.manual_seed(0)
    policy, reference = nn.Linear(2, 1), nn.Linear(2, 1).requires_grad_(False)
    model = nn.ModuleList([policy, reference])
    best = copy.deepcopy(reference.state_dict())
    optimizer = torch.optim.SGD(policy.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank)
    for index in optimizer.steps(range(4)):
        optimizer.zero_grad()
        policy(torch.ones(2)).sum().backward()
        optimizer.step()
        if index == 3 and rank == 1:  # As when it writes a log.
            forks.wait(has_loaded)
    is_refused = False
    try:
        if not CONTROL:
            model.type(torch.float32)
        policy.load_state_dict(best)
    except paceline.InvalidArgument as error:
        print(f"Rank {rank} is refused: {error}")
        is_refused = True
    has_loaded.set()
    barrier.wait(30)
    optimizer.refresh()
    return not is_refused and torch.equal(policy.bias, reference.bias)


def main():
    results, shared = forks.mp.SimpleQueue(), (forks.mp.Barrier(2), forks.mp.Event())

    def run(job, rank):
        results.put(script(job, rank, *shared))

    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    return not (results.get() and results.get())


if __name__ == "__main__":
    conclude(main)
