"""The tower has one decay for the whole run, and the rows' optimizer gets a new scheduler for each
pass. From the second pass on the tower's decay no longer follows the data, but each worker's own
count of steps, so fast and slow workers silently train at different rates.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

WORKERS, STEPS, PASSES = 2, 40, 3


def trainer(job, rank, results):
    model, worker = nn.Sequential(nn.Linear(1, 1), nn.Linear(1, 1)), paceline.connect(job)
    rows, tower = (torch.optim.SGD(each.parameters(), lr=0.01) for each in model)
    optimizer = pt.Optimizer([rows, tower], model, worker, rank=rank, workers=WORKERS)
    decay = torch.optim.lr_scheduler.LinearLR(tower, 1.0, 0.0, PASSES * STEPS)
    try:
        for day in range(PASSES):
            if day == 0 or not CONTROL:
                warm_up = torch.optim.lr_scheduler.LinearLR(rows, 0.5, 1.0, 5)
            for _batch in optimizer.steps(
                paceline.Pass(f"day {day}", WORKERS * STEPS, batch=1), scheduler=[decay, warm_up]
            ):
                optimizer.zero_grad()
                model(torch.zeros(1)).square().sum().backward()
                time.sleep(0.04 * (1, 3)[rank])  # One worker is three times slower.
                optimizer.step()
                decay.step()
                warm_up.step()
        results.put(decay.last_epoch)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        results.put(0)
    worker.close()


def main(home):
    results = mp.Queue()
    with paceline.local_cluster(1, min_workers=WORKERS) as job:
        finish(*[start(trainer, job, rank, results) for rank in range(WORKERS)])
    ends = sorted(results.get(timeout=10) for _ in range(WORKERS))
    print(f"expected: the decay ends at step {PASSES * STEPS} on both workers\nseen: {ends}")
    return any(abs(it - PASSES * STEPS) > 10 for it in ends)


if __name__ == "__main__":
    conclude(in_folder, main)
