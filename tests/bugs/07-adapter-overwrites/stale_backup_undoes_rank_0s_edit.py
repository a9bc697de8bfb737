"""Rank 0 alone edits a dense model after a loop. After a barrier, every rank swaps in other
weights to validate them, and puts its backup back.

Rank 1's backup lacks the edit, so the job loses it, silently. The control calls refresh() first.
"""

# Open: expected to fail.

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, barrier, is_back):
    torch.manual_seed(0)
    model = nn.Linear(2, 1)
    other = copy.deepcopy(model.state_dict())
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank)
    for _ in optimizer.steps(range(4)):
        optimizer.zero_grad()
        model(torch.ones(2)).sum().backward()
        optimizer.step()
    barrier.wait(30)
    if rank == 0:
        with optimizer.editing(), torch.no_grad():
            model.bias.fill_(7)
    barrier.wait(30)
    if CONTROL:
        optimizer.refresh()
    backup = copy.deepcopy(model.state_dict())
    barrier.wait(30)
    model.load_state_dict(other)
    barrier.wait(30)
    if rank == 1:  # It validates for longer.
        forks.wait(is_back)
    try:
        model.load_state_dict(backup)
    except paceline.InvalidArgument as error:
        print(f"Rank {rank} is refused: {error}")
    is_back.set()
    barrier.wait(30)
    optimizer.refresh()
    print(f"Rank {rank}: the job's bias is {model.bias.item():.2f}, and the edit made it 7")
    return model.bias.item() == 7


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
