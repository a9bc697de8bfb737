"""In an epoch, rank 0 alone edits the weights before a loop, as the docs advise for a pruning, and
has done so well before rank 1 comes to that loop. Its write is held back until rank 1 has begun,
and it waits parked. So rank 1 computes on unedited weights, or takes a lockstep step alone.
"""
# Variants: --start --load

import contextlib
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

EDITED = forks.mp.Semaphore(0)


def script(wrap, rank):
    model = nn.Linear(1, 1, bias=False)
    nn.init.ones_(model.weight)
    optimizer = wrap(torch.optim.SGD(model.parameters(), lr=0.05), model)
    targets = torch.tensor([1.0, 5.0]) if rank is None else 1.0 + 4 * rank

    def train():
        for _ in optimizer.steps(range(3)):
            optimizer.zero_grad()
            (model.weight - targets).square().mean().backward()
            optimizer.step()

    for epoch in optimizer.epochs("run", 4):
        if "--start" not in sys.argv:
            train()
        if not rank and epoch and not CONTROL:
            if "--load" in sys.argv:
                model.load_state_dict({"weight": torch.zeros(1, 1)})
            else:
                with optimizer.editing(), torch.no_grad():
                    model.weight.mul_(0.5)
        if rank == 0:
            EDITED.release()
        elif rank == 1:
            EDITED.acquire(timeout=90)
        train()
    if rank is not None:
        optimizer.refresh()
    return round(model.weight.item(), 4)


def run_rank(job, rank, results):
    def wrap(optimizer, model):
        return pt.Optimizer(optimizer, model, worker, rank=rank)

    with paceline.connect(job) as worker:
        results.put(script(wrap, rank))


class Plain:
    """One process, on both ranks' batches."""

    def __init__(self, optimizer, _):
        self.step, self.zero_grad, self.steps = optimizer.step, optimizer.zero_grad, iter
        self.editing = contextlib.nullcontext
        self.epochs = lambda _, count: range(count)


def main():
    expected, results = script(Plain, None), forks.mp.Queue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        ranks = [forks.start(run_rank, job, rank, results) for rank in range(2)]
        forks.finish(*ranks)
    seen = [results.get() for _ in ranks]
    print(f"one process: {expected}\nPaceline:    {seen}")
    return any(abs(it - expected) > 1e-3 for it in seen)


if __name__ == "__main__":
    conclude(main)
