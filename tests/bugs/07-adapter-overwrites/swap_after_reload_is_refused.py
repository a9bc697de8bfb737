"""Every rank reloads its best weights, and then validates other weights by a swap in paused().

Both are done as the docs say, with barriers. The rank that was later at the reload is refused when
it puts its weights back, though it copied them after its own load. In the control it was not later.
"""

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, barrier, has_loaded):
    model, x, scores = nn.Linear(1, 1, bias=False), torch.ones(1, 1), []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank, workers=2)
    for _ in optimizer.steps(range(2)):
        optimizer.zero_grad()
        optimizer.backward(model(x), 1)
        optimizer.step()
    barrier.wait(30)
    if rank == 1 and not CONTROL:
        forks.wait(has_loaded)
    with optimizer.paused():
        if CONTROL:
            barrier.wait(30)
        model.load_state_dict({"weight": torch.full((1, 1), 7.0)})
        scores.append(model(x).item())
    has_loaded.set()
    barrier.wait(30)
    with optimizer.paused():
        best = copy.deepcopy(model.state_dict())
        model.load_state_dict({"weight": torch.full((1, 1), 8.0)})
        scores.append(model(x).item())
        model.load_state_dict(best)
    return [*scores, model(x).item()]


def main():
    results, shared = forks.mp.SimpleQueue(), (forks.mp.Barrier(2), forks.mp.Event())

    def run(job, rank):
        try:
            results.put(script(job, rank, *shared))
        except paceline.Error as error:
            results.put(str(error))

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    seen = [results.get(), results.get()]
    print(f"DDP scores [7.0, 8.0, 7.0] on each rank. Paceline: {seen}")
    return seen != [[7, 8, 7]] * 2


if __name__ == "__main__":
    conclude(main)
