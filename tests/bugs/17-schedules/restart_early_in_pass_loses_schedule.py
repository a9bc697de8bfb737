"""In the default mode the job's record of a schedule is a blend of the last pass's and this one's
for the first clocks of each pass, and names neither. Workers that restart then do not find their
schedule, and silently begin it again at the full rate.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

WORKERS, STEPS, PASSES = 4, 40, 3
KILL_AFTER = 120 if CONTROL else 8  # Batches of the last pass.


def trainer(job, rank, count, rates):
    model, worker = nn.Linear(1, 1), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, rank=rank, workers=WORKERS)
    decay = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, PASSES * STEPS)
    for epoch in range(PASSES):
        for _batch in optimizer.steps(paceline.Pass(f"epoch {epoch}", WORKERS * STEPS, batch=1)):
            if rates is not None:
                rates.put(sgd.param_groups[0]["lr"])
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            time.sleep(0.04 * (1, 1, 1.8, 3)[rank])  # Some workers are slower.
            optimizer.step()
            decay.step()
            count[rank] += epoch == PASSES - 1
    worker.close()


def attempt():
    count, rates = mp.RawArray("i", WORKERS), mp.SimpleQueue()
    with paceline.local_cluster(1, min_workers=WORKERS) as job:
        ranks = [start(trainer, job, rank, count, None) for rank in range(WORKERS)]
        deadline = time.monotonic() + 60
        while sum(count) < KILL_AFTER:
            assert time.monotonic() < deadline
            time.sleep(0.002)
        for each in ranks:  # As torchrun does when one rank fails.
            each.kill()
        finish(*[start(trainer, job, rank, count, rates) for rank in range(WORKERS)])
    seen = []
    while not rates.empty():
        seen.append(rates.get())
    print(f"seen after the restart: the highest rate is {max(seen):.2f}, the last {seen[-1]:.2f}")
    return max(seen) > 0.5


def main(home):
    print("expected: in the last of three passes, the rate falls from 0.33 to 0")
    return any(attempt() for _ in range(3))


if __name__ == "__main__":
    conclude(in_folder, main)
