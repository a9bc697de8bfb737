"""A preview shows weights that are never committed: each step of a wave that lacks some workers
counts up to twice.

Each of 6 workers adds exactly 1 to a weight of its own in each step, and one step in twenty is
three times slower. A worker that has pushed n steps then reads n.2 or n.5, and the weight later
goes back. With --control the reads ask for no preview.
Kind: wrong answer
Needs: plain use (previews are the default of `paceline train`, and of the adapter up to 64 workers)
Promise: docs/modes.md (Previews): it shows the towers "as they will be once the wave has
  committed"; docs/architecture.md (The fast lane): "what is committed is what was previewed". The
  only stated exceptions are rounding, clipping and dropped steps.
Cause: src/core/protocol/replica/previewer.cc:FillClock scales a wave of half a clock or more up to
  a whole one. The commit does not.
"""

import multiprocessing
import time

import numpy as np

import paceline

import verdict

WORKERS, STEPS = 6, 200


def train(job, me):
    random, ahead, tickets = np.random.default_rng(me), [], []
    with paceline.connect(job) as worker:
        counts = worker.dense(
            "counts", WORKERS, optimizer=paceline.SGD(lr=WORKERS, age_aware=False), reduce="mean"
        )
        for pushed, step in zip(range(STEPS), worker.steps(), strict=False):
            read = step.read({counts: None}, preview=not verdict.CONTROL)
            if pushed < STEPS - 50:  # While all still train.
                ahead.append(read[counts][me] - pushed)
            time.sleep(0.06 if random.random() < 0.05 else 0.02)
            tickets.append(step.push({counts: -np.eye(WORKERS)[me]}, examples=1))
            if pushed + 1 == STEPS - 50:
                tickets[-1].wait(30)
                committed = paceline.observe(job).read({"counts": None})["counts"][me]
                verdict.need(
                    abs(committed - len(tickets)) < 0.01,
                    f"each committed step adds 1, not {committed} in all",
                )
    return ahead


def main():
    with (
        paceline.local_cluster(1, min_workers=WORKERS) as job,
        multiprocessing.get_context("fork").Pool(WORKERS) as pool,
    ):
        ahead = np.concatenate(pool.starmap(train, [(job, me) for me in range(WORKERS)], 1))
    wrong = int((ahead > 0.05).sum())
    print(
        f"{wrong} of {ahead.size} reads hold more of the reader's steps than it has pushed, by up "
        f"to {ahead.max():.2f} of a step"
    )
    return wrong > 0


verdict.conclude(main)
