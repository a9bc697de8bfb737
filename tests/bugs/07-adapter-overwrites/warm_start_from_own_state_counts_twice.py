"""Every rank makes its warm start from its own state_dict(), as when it blends pretrained weights
in or shrinks them, and loads that before the loop. A rank that makes its optimizer after rank 0's
load builds on that load, and silently overwrites it. With mul_() in place it counts once.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, events, results):
    has_loaded, has_read = events
    model = nn.Linear(1, 1, bias=False)
    nn.init.constant_(model.weight, 8)
    worker = paceline.connect(job)
    if rank and not CONTROL:
        forks.wait(has_loaded)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=rank)
    state = {name: it / 2 for name, it in model.state_dict().items()}
    if rank:
        has_read.set()
    elif CONTROL:
        forks.wait(has_read)
    try:
        model.load_state_dict(state)
        has_loaded.set()
        for _ in optimizer.steps(range(1)):
            optimizer.zero_grad()
            model.weight.sum().backward()
            optimizer.step()
        results.put(model.weight.item())
    except paceline.InvalidArgument as error:
        results.put(f"refused: {error}")
    worker.close()


def main():
    results, events = forks.mp.SimpleQueue(), (forks.mp.Event(), forks.mp.Event())
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*(forks.start(script, job, it, events, results) for it in range(2)))
    seen = [results.get(), results.get()]
    print(f"DDP: {[3.0] * 2}, Paceline: {seen}")
    return not any(isinstance(it, str) for it in seen) and seen != [3.0] * 2


if __name__ == "__main__":
    conclude(main)
