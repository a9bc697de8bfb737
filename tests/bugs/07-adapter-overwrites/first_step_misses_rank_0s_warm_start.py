"""Rank 0 loads or draws its starting weights after making the optimizer, which is allowed until the
job's first step. A rank that is quicker has by then computed its first gradient on other
weights, and lockstep silently applies that to rank 0's.
"""

import contextlib
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(wrap, rank):
    model = nn.Linear(1, 1, bias=False)
    nn.init.constant_(model.weight, 100)
    optimizer = wrap(torch.optim.SGD(model.parameters(), lr=0.25), model)
    if not rank:
        time.sleep(0.5)  # It reads the file.
        model.load_state_dict({"weight": torch.ones(1, 1)})
    elif CONTROL:
        time.sleep(3)
    for _ in optimizer.steps(range(2)):
        optimizer.zero_grad()
        model.weight.square().sum().backward()
        optimizer.step()
    return model.weight.item()


def run_rank(job, rank, results):
    def wrap(optimizer, model):
        return pt.Optimizer(optimizer, model, worker, rank=rank)

    try:
        with paceline.connect(job) as worker:
            results.put((rank, script(wrap, rank)))
    except paceline.InvalidArgument as error:
        results.put((rank, f"refused: {error}"))


class Plain:
    """One process, which does what each of DDP's ranks would."""

    def __init__(self, optimizer, _):
        self.step, self.zero_grad, self.steps = optimizer.step, optimizer.zero_grad, iter
        self.paused = self.editing = contextlib.nullcontext
        self.epochs = lambda _, count: range(count)


def main():
    expected, results = script(Plain, None), forks.mp.Queue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*(forks.start(run_rank, job, rank, results) for rank in range(2)))
    seen = [it for _, it in sorted(results.get() for _ in range(2))]
    print(f"DDP:      {expected}\nPaceline: {seen}")
    is_refused = any(isinstance(it, str) for it in seen)
    return not is_refused and seen != [expected] * 2


if __name__ == "__main__":
    conclude(main)
