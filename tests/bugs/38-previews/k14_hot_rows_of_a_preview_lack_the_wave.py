"""Rows that one example in 1,000 touches are hot by the manual, but in a preview they lack most of
the wave that the tower holds.

Each step adds as much to the tower as to the mean of all rows, so both count clocks. With --control
there are 50 ids in a field, and the two agree.
Kind: wrong answer
Needs: plain use
Promise: docs/modes.md (Previews): it shows "the hot rows as they will be once the wave has
  committed", and "a hot row is one that about one example in 3,000 touches".
Cause: src/core/model/hint_maker.cc:WindowInBudget keeps a hint to a quarter of the step's row
  bytes, which the manual does not say. So each worker hints only the rows that it happened to push
  in its last steps too, and a row's preview has the gradients of a few of the workers that pushed
  it.
"""

import multiprocessing
import time

import numpy as np

import paceline

import verdict

WORKERS, FIELDS, BATCH, IDS = 4, 16, 512, 50 if verdict.CONTROL else 1000


def train(job, me):
    random, behind = np.random.default_rng(me), []
    with paceline.connect(job) as worker:
        tower = worker.dense(
            "tower", 1, optimizer=paceline.SGD(lr=1, age_aware=False), reduce="mean"
        )
        rows = worker.sparse(
            "rows", 16, optimizer=paceline.SGD(lr=IDS, age_aware=False), reduce="mean"
        )
        for index, step in zip(range(60), worker.steps(), strict=False):
            read = step.read({tower: None, rows: np.arange(FIELDS * IDS)}, preview=True)
            if read.previewed and 20 <= index < 50:
                behind.append(read[tower][0] - read[rows].mean(dtype=float))
            keys = (random.integers(IDS, size=(BATCH, FIELDS)) + np.arange(FIELDS) * IDS).ravel()
            time.sleep(0.03)
            step.push({tower: [-BATCH], rows: (keys, -np.ones((len(keys), 16)))}, examples=BATCH)
    return behind


def main():
    with (
        paceline.local_cluster(1, min_workers=WORKERS) as job,
        multiprocessing.get_context("fork").Pool(WORKERS) as pool,
    ):
        behind = np.concatenate(pool.starmap(train, [(job, me) for me in range(WORKERS)], 1))
    median = np.median(behind) if behind.size else 0  # To grant no previews is right too.
    print(
        f"in {behind.size} previews, the hot rows are {median:.2f} clocks behind the tower at the "
        f"median"
    )
    return median > 0.5


verdict.conclude(main)
