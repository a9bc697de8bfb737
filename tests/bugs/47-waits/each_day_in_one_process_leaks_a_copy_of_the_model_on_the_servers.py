"""A process that trains and scores day after day frees each day's model and snapshot, so that the
replicas do not grow (docs/data.md). The control does not score after the loop.
"""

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
