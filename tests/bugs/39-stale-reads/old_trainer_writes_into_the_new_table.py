"""A trainer that waits for files while a table is dropped and made again with another hash size
trains the new table with its old hashing, and nothing is raised.

That is the manual's way to change a shape. The next file's rows land on other ads' rows, and count
as trained. In the control the old trainer is stopped first.
Kind: wrong answer
Needs: plain use
Promise: A77 (docs/pytorch-models.md, Changing the model: another hash size is refused);
  docs/tables.md (Listing: a worker that uses a dropped table gets ValueError)
Cause: python/paceline/torch/model/mirror.py:Mirror._follow_rollback compares the model with the
  job's description only after a rollback. Readers do so at each version.
"""

import math
import time

import pyarrow as pa
import pyarrow.parquet as pq
import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, folder, size, wait):
    """Each row counts the examples that fall on it."""
    model = pt.convert(nn.Sequential(nn.Embedding(size, 1, _weight=torch.zeros(size, 1))))
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum")
        for batch in optimizer.steps(paceline.FilePass("clicks", folder, batch=10, wait=wait)):
            (-model(torch.tensor(batch["ad"].to_numpy()) % size).sum()).backward()
            optimizer.step()


def main(job, folder, control):
    def arrive(day, ad):
        pq.write_table(pa.table({"ad": [ad] * 100}), folder / ".new")
        (folder / ".new").rename(folder / f"{day}.parquet")
        deadline = time.monotonic() + 40
        while old.is_alive() and paceline.status(job)["examples"] < 100 * day:
            verdict.need(time.monotonic() < deadline, "training")
            time.sleep(0.2)

    old = forks.start(train, job, folder, 37, math.inf)
    arrive(day=1, ad=1)
    time.sleep(1)
    if control:
        old.kill(), old.join()
    paceline.drop_table("0.weight", job)
    forks.finish(forks.start(train, job, folder, 10, 0))
    arrive(day=2, ad=42)
    old.kill(), old.join()
    forks.finish(forks.start(train, job, folder, 10, 0))
    counts = paceline.observe(job).read({"0.weight": range(10)})["0.weight"].ravel().tolist()
    print("ad 42 belongs in row 2. The rows are", counts)
    return counts != [100 * (row == 2) for row in range(10)]


verdict.conclude(verdict.on_cluster, main)
