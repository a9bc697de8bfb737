"""SGD with momentum diverges under a bound with preview=False, at half of the highest rate that
lockstep takes, once one step in twenty is slow.

preview=False is the default above 64 workers. With --control the mode is lockstep.
Kind: broken promise
Needs: plain use (a high rate, and the brief's 5% of laggards)
Promise: docs/modes.md, first lines: `paceline mode` switches a running job, "and the learning rate
  needs no change".
Cause: src/core/model/age_damping.h: AgeDamping leaves ages up to 2 undamped in a mature table, and
  only Adam gets MomentumLead. With momentum 0.9, a tenth of late gradients takes away all of the
  damping. That is a guess.
"""

import multiprocessing
import time

import numpy as np

import paceline

import verdict

WORKERS, CLOCKS = 12, 300


def train(job, me):
    random, losses = np.random.default_rng(me), []
    with paceline.connect(job) as worker:
        table = worker.dense(
            "w", 16, optimizer=paceline.SGD(lr=1.9, momentum=0.9), reduce="mean", values=np.ones(16)
        )
        for step in worker.steps():
            if step.clock >= CLOCKS:
                break
            weights = step.read({table: None})[table]
            if step.clock > 100:
                losses.append(np.mean(weights.astype(float) ** 2))
            time.sleep(0.06 if random.random() < 0.05 else 0.02)
            step.push({table: weights.clip(-1e4, 1e4) + random.normal(0, 0.01, 16)}, examples=1)
    return max(losses)


def main():
    mode = "lockstep" if verdict.CONTROL else "auto"
    with (
        paceline.local_cluster(1, mode=mode, min_workers=WORKERS) as job,
        multiprocessing.get_context("fork").Pool(WORKERS) as pool,
    ):
        worst = max(pool.starmap(train, [(job, me) for me in range(WORKERS)], 1))
    print(f"the loss began at 1, and its highest after clock 100 is {worst:.3g}")
    return worst > 1


verdict.conclude(main)
