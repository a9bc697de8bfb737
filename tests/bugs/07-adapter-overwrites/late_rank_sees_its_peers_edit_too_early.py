"""Under DDP each rank changes a model of its own, so what it reads before its own load or edit is
unchanged. Here the first rank's is in the job at once, even in lockstep within an epoch, and a
later rank silently computes from it: it validates the reloaded weights, or backs up the average
in place of the trained weights. tests/python/test_torch_early_loads.py has Lookahead's edit.
"""

# Variants: --swap

import contextlib
import copy
import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(wrap, rank):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = wrap(torch.optim.SGD(model.parameters(), lr=1), model)
    other, scores = copy.deepcopy(model.state_dict()), []

    def be_late(late_rank):
        time.sleep(0.5 * (rank == late_rank))

    def wait_for_all():
        if CONTROL and rank is not None:
            BARRIER.wait(60)

    for epoch in optimizer.epochs("run", 2):
        for _ in optimizer.steps(range(4)):
            optimizer.zero_grad()
            (-model.weight.sum()).backward()
            optimizer.step()
        be_late(epoch)
        if "--swap" in sys.argv:  # For validating an average.
            with optimizer.paused():
                backup = copy.deepcopy(model.state_dict())
            model.load_state_dict(other)
            time.sleep(0.7)
            model.load_state_dict(backup)
        else:  # As when the epoch was worse than the best.
            with optimizer.paused():
                scores.append(model.weight.item())
            wait_for_all()
            model.load_state_dict(other)
    if rank is not None:
        optimizer.refresh()
    return {"weight": model.weight.item(), "scores": scores}


BARRIER = forks.mp.Barrier(2)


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
        self.paused = contextlib.nullcontext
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
