"""Every rank prunes the smallest fifth of the remaining weights at an epoch's end, in editing().
The later rank begins from the first one's result, so it changes other places, and that is taken
for another edit. Each rank silently prunes a further fifth.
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
    model = nn.Linear(100, 1, bias=False)
    model.weight.data = torch.arange(10.0, 110)[None]
    optimizer = wrap(torch.optim.SGD(model.parameters(), lr=1), model)
    for _ in optimizer.epochs("run", 2):
        for _ in optimizer.steps(range(2)):
            optimizer.zero_grad()
            model.weight.abs().sum().backward()
            optimizer.step()
        time.sleep(0.5 * bool(rank))
        if not (CONTROL and rank):
            with optimizer.editing(), torch.no_grad():
                weight = model.weight
                weight[weight <= weight[weight > 0].quantile(0.2)] = 0
    if rank is not None:
        optimizer.refresh()
    return {"weights left": int(model.weight.count_nonzero())}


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
