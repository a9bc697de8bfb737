"""One worker skips one batch after backward(), as for a gradient spike. From then on its scheduler
takes every step of the pass for two batches, and silently runs at half speed, so the decay ends
half way.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

WORKERS, STEPS = 2, 100


def trainer(job, rank, results):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=rank, workers=WORKERS)
    decay = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, STEPS)
    for index, _batch in enumerate(
        optimizer.steps(paceline.Pass("day 1", WORKERS * STEPS, batch=1), scheduler=decay)
    ):
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        time.sleep(0.02)
        if rank == 0 and index == 5 and not CONTROL:  # Stands for `if norm > limit:`.
            optimizer.skip()
            continue
        last = sgd.param_groups[0]["lr"]
        optimizer.step()
        decay.step()
    worker.close()
    results.put((rank, decay.last_epoch, round(last, 3)))


def main(home):
    results = mp.Queue()
    with paceline.local_cluster(1, min_workers=WORKERS) as job:
        finish(*[start(trainer, job, rank, results) for rank in range(WORKERS)])
    ends = sorted(results.get(timeout=10) for _ in range(WORKERS))
    print(f"expected: both schedulers end near step {STEPS}, with a rate near 0")
    print(f"seen: (rank, step, last rate) = {ends}")
    return any(step < STEPS - 10 for _, step, _ in ends)


if __name__ == "__main__":
    conclude(in_folder, main)
