"""A process that calls `train(day)` again and again leaks a copy of the rows on every replica each
time.

`train` is written as in docs/data.md: it connects in a `with`, makes the model and its optimizer,
trains, and here returns a held-out score. When it has returned, the script holds nothing. But the
model, its optimizer and its connections are never freed, also by `gc.collect()`. The version at
which the model was last read stays pinned, and a thread renews that pin for as long as the process
lives. So each replica keeps the old value of every row that is trained later, once for each day
gone by: a table of 24 MB takes a replica from 85 MB to 596 MB in twenty days. It levels off only
just below `memory_mb`, where the oldest pins seem to be given up. These pins are not among the 16
that a job keeps at most, and `status` shows none of them. While the process lives, a reshard cannot
delete its old servers either. The trainer keeps each day's model and two threads too. A scheduler's
long-lived process, a sweep or a notebook all do this. The control does not score after the loop.
"""

# Open: a model's hooks keep it, and its snapshot, alive.

import gc
from pathlib import Path

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude

ROWS, WIDTH, DAYS = 100_000, 64, 20
TABLE_MB = ROWS * WIDTH * 4 / 2**20


def train(job, day):
    with paceline.connect(job) as worker:
        model = pt.convert(nn.Sequential(nn.Embedding(ROWS, WIDTH), nn.Linear(WIDTH, 1)))
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters()), model, worker, run=day)
        for batch in optimizer.steps(paceline.Pass(day, ROWS, 10_000, fingerprint=day)):
            model(torch.as_tensor(batch)).mean().backward()
            optimizer.step()
        if not CONTROL:
            with torch.no_grad():
                return model(torch.arange(5)).mean().item()
    return None


def resident_mb(job):
    pid = Path(job, "run/shard0-a.pid").read_text().split()[0]
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 / 2**20


def main():
    sizes = []
    with paceline.local_cluster(1, replicas=1) as job:
        for day in range(1, DAYS + 1):
            train(job, f"day {day}")
            gc.collect()
            sizes.append(round(resident_mb(job)))
        warnings = paceline.status(job)["warnings"]
    print(f"the table has {TABLE_MB:.0f} MB. The replica's MB after each day: {sizes}")
    print(f"status warns of: {warnings}")
    return sizes[-1] - sizes[2] > 6 * TABLE_MB


conclude(main)
