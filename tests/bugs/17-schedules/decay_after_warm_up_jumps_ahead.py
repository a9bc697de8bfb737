"""Two workers in lockstep step a warm-up, and then a cosine decay. With no fault, the decay
silently jumps ahead by the warm-up's length, so it reaches zero early and rises again.
"""

import numpy as np
import torch
from torch import nn
from torch.optim import lr_scheduler

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

STEPS, WARM_UP, WORKERS = 24, 8, 1 if CONTROL else 2


def script(model, optimizer, batches):
    warm_up = lr_scheduler.LinearLR(optimizer, 0.1, total_iters=WARM_UP)
    decay = lr_scheduler.CosineAnnealingLR(optimizer, STEPS - WARM_UP)
    rates = []
    for step, _ in enumerate(batches):
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        rates.append(optimizer.param_groups[0]["lr"])
        optimizer.step()
        (warm_up if step < WARM_UP else decay).step()
    return rates


def trainer(job, rank, results):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker, rank=rank)
    data = paceline.Pass("epoch", STEPS * WORKERS, batch=1)
    results.put(script(model, optimizer, optimizer.steps(data)))
    worker.close()


def main(home):
    model, results = nn.Linear(1, 1), mp.SimpleQueue()
    expected = script(model, torch.optim.SGD(model.parameters(), lr=1.0), range(STEPS))
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=WORKERS) as job:
        finish(*(start(trainer, job, rank, results) for rank in range(WORKERS)))
    seen = results.get()[: STEPS - 2]
    np.set_printoptions(precision=3, suppress=True, linewidth=200)
    print(f"DDP's rates: {np.array(expected)}\na worker's:  {np.array(seen)}")
    return not np.allclose(seen, expected[: len(seen)], atol=0.15)


if __name__ == "__main__":
    conclude(in_folder, main)
