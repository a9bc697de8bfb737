"""A lockstep launch fails in its first batch, and is started again with other pretrained weights,
which rank 0 loads after making the optimizer. Rank 1 does not wait for that, since the job says
that the earlier launch's rank 0 has begun a loop. Its first gradient is of the old weights.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, pretrained, fails, events, results):
    has_connected, has_optimizer, has_gradient = events
    worker = paceline.connect(job, name=f"rank{rank}")
    has_connected.wait()
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    if rank == 0 and not fails:
        has_gradient.wait(3)  # It is the slower to build its model.
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.25), model, worker, rank=rank)
    try:
        if rank == 0:
            model.load_state_dict({"weight": torch.full((1, 1), pretrained)})
        if fails and CONTROL:
            has_optimizer.wait()
            return
        for _ in optimizer.steps(range(2)):
            if fails:
                has_optimizer.wait()
                return
            optimizer.zero_grad()
            model.weight.square().sum().backward()
            has_gradient.set()
            optimizer.step()
        results.put(model.weight.item())
    except paceline.InvalidArgument as error:
        results.put(f"refused: {error}")
    worker.close()


def main():
    results = forks.mp.SimpleQueue()
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        for launch in (100.0, True), (1.0, False):
            events = forks.mp.Barrier(2), forks.mp.Barrier(2), forks.mp.Event()
            forks.finish(*(forks.start(script, job, it, *launch, events, results) for it in (0, 1)))
    seen = [results.get(), results.get()]
    print(f"DDP: {[0.25] * 2}, Paceline: {seen}")
    return not any(isinstance(it, str) for it in seen) and seen != [0.25] * 2


if __name__ == "__main__":
    conclude(main)
