"""A worker falls silent and its replacement starts within 10 s. Both count as sharing the pass, so
the schedule silently runs for a fleet of one more from then on, and its decay is never finished.
"""

import os
import signal
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

WORKERS, STEPS = 2, 150


def trainer(job, rank, count, results):
    model, worker = nn.Linear(1, 1), paceline.connect(job, workers=WORKERS)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker, rank=rank)
    decay = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, STEPS)
    for _batch in optimizer.steps(
        paceline.Pass("day 1", WORKERS * STEPS, batch=1, fingerprint="items"), scheduler=decay
    ):
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        time.sleep(0.03)
        optimizer.step()
        decay.step()
        count[rank] += 1
    worker.close()
    results.put(decay.last_epoch)


def main(home):
    count, results = mp.RawArray("i", WORKERS), mp.Queue()
    with paceline.local_cluster(1, min_workers=WORKERS) as job:
        kept, lost = (start(trainer, job, rank, count, results) for rank in range(WORKERS))
        try:
            deadline = time.monotonic() + 60
            while count[1] < 10:
                assert time.monotonic() < deadline
                time.sleep(0.01)
            os.kill(lost.pid, signal.SIGKILL if CONTROL else signal.SIGSTOP)
            time.sleep(1)
            finish(kept, start(trainer, job, 1, count, results))
        finally:
            lost.kill()
    ends = [results.get(timeout=10) for _ in range(WORKERS)]
    print(f"expected: the schedule ends at step {STEPS}\nseen: {ends}")
    return min(ends) < STEPS - 10


if __name__ == "__main__":
    conclude(in_folder, main)
