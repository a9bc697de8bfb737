"""Every rank resets the trained part from a frozen copy that the model holds. One rank is late.

It is refused for using the other's load, though it has read only the frozen part, which nobody has
written. With --control no rank is late.
"""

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
    optimizer = torch.optim.SGD(policy.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank)
    for index in optimizer.steps(range(4)):
        optimizer.zero_grad()
        policy(torch.ones(2)).sum().backward()
        optimizer.step()
        if index == 3 and rank == 1 and not CONTROL:  # As when it writes a log.
            forks.wait(has_loaded)
    if CONTROL:
        barrier.wait(30)
    is_refused = False
    try:
        policy.load_state_dict(reference.state_dict())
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
