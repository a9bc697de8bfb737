"""Workers with no ranks start a day with a grown vocabulary, a fraction of a second apart. Each
uploads the new ids' rows by itself, so the later ones overwrite steps that the first has already
had acknowledged.
"""

import os
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, start
from verdict import CONTROL, conclude, in_folder

ROWS, ITEMS = 3_000_000, 400


def trainer(job, rows, items, rank, delay):
    model, worker = pt.convert(nn.Embedding(rows, 8)), paceline.connect(job)
    nn.init.zeros_(model.weight)
    time.sleep(delay)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    optimizer = pt.Optimizer(sgd, model, worker, strict=False, rank=rank if CONTROL else None)
    for batch in optimizer.steps(paceline.Pass(f"with {rows} rows", items, batch=1)):
        optimizer.zero_grad()
        model(rows - 1 - torch.as_tensor(batch)).sum().backward()  # Each item lowers its own row.
        time.sleep(0.01)
        optimizer.step()
    worker.close()


def attempt(gap):
    with paceline.local_cluster(1, replicas=1) as job:
        finish(start(trainer, job, 1000, 10, 0, 0))
        finish(*[start(trainer, job, ROWS, ITEMS, rank, rank * gap) for rank in range(3)])
        rows = paceline.observe(job).read({"weight": list(range(ROWS - ITEMS, ROWS))})["weight"]
    lost = int((rows[:, 0] == 0).sum())
    print(f"seen with starts {gap} s apart: {lost} items have left no trace")
    return lost


def main(home):
    os.environ.pop("RANK", None)
    print(f"expected: all {ITEMS} items of day 2 have moved their row")
    return any(attempt(gap) for gap in (0.5, 0.3, 0.8, 0.4, 0.6, 1.2))


if __name__ == "__main__":
    conclude(in_folder, main)
