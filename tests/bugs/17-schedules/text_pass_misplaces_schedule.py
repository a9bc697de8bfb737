"""Two workers share a pass over text files whose lines differ in length, with a schedule of lines /
batch / workers steps. With no fault, the schedule silently follows bytes at one file's line length,
and ends far from its end.
"""

import os
from pathlib import Path

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder

LINES, BATCH, WORKERS = 4000, 20, 2
STEPS = LINES // BATCH // WORKERS


def trainer(job, rank, folder, results):
    model, worker = nn.Linear(1, 1), paceline.connect(job, workers=WORKERS)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker, rank=rank)
    decay = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, STEPS)
    for _ in optimizer.steps(paceline.FilePass("logs", folder, batch=BATCH), scheduler=decay):
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        optimizer.step()
        decay.step()
    results.put(decay.last_epoch)
    worker.close()


def main(home):
    folder, results = Path(home, "logs"), mp.SimpleQueue()
    folder.mkdir()
    for number in range(4):
        width = 120 if CONTROL or number == 0 else 40
        path = folder / f"source{number}.txt"
        path.write_text("".join(f"{number} {line:{width}}\n" for line in range(LINES // 4)))
        os.utime(path, (1e9 + number, 1e9 + number))
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(
        1, replicas=1, mode="lockstep", min_workers=WORKERS, **patient
    ) as job:
        finish(*(start(trainer, job, rank, folder, results) for rank in range(WORKERS)))
    ends = [results.get() for _ in range(WORKERS)]
    print(f"DDP's schedule ends the pass at step {STEPS}, and the workers' at {ends}")
    return any(abs(end - STEPS) > STEPS // 10 for end in ends)


if __name__ == "__main__":
    conclude(in_folder, main)
