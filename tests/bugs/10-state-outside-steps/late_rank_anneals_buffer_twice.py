"""Every rank halves a temperature, which is a buffer, after an epoch's loop, and then validates.

A rank that leaves its loop a moment later gets rank 0's result there, and halves that. It has the
wrong value in its next loop, where DDP has rank 0's. In the control it is not later.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, barrier, has_validated, results):
    model, x, seen = nn.Linear(1, 1), torch.ones(1, 1), []
    model.register_buffer("temperature", torch.tensor(8.0))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(optimizer, model, worker, rank=rank)
        for _ in optimizer.epochs("run", 2):
            for index in optimizer.steps(range(8)):
                optimizer.zero_grad()
                (model(x) / model.temperature).backward()
                seen.append(model.temperature.item())
                optimizer.step()
                if index == 7 and rank == 1 and not CONTROL:
                    forks.wait(has_validated)
            if CONTROL:
                barrier.wait(30)
            model.temperature.mul_(0.5)
            with torch.no_grad():
                model(x)
            has_validated.set()
    results.put((rank, seen))


def main():
    shared = forks.mp.Barrier(2), forks.mp.Event(), (results := forks.mp.SimpleQueue())
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(script, job, rank, *shared) for rank in range(2)])
    seen = dict([results.get(), results.get()])
    print(f"DDP trains at 8 and then at 4 on each rank. Paceline: {seen}")
    return list(seen.values()) != [[8] * 8 + [4] * 8] * 2


if __name__ == "__main__":
    conclude(main)
