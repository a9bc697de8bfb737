"""SGD with momentum on a quadratic loss, where some steps are `slow`. The control is lockstep."""

import multiprocessing
import time

import numpy as np

import paceline

import verdict

WORKERS, CLOCKS = 12, 300


def train(job, me, lr, slow):
    random, losses = np.random.default_rng(me), []
    with paceline.connect(job) as worker:
        table = worker.dense(
            "w", 16, optimizer=paceline.SGD(lr=lr, momentum=0.9), reduce="mean", values=np.ones(16)
        )
        for step in worker.steps():
            if step.clock >= CLOCKS:
                break
            weights = step.read({table: None})[table]
            if step.clock > 100:
                losses.append(np.mean(weights.astype(float) ** 2))
            time.sleep(0.06 if random.random() < slow else 0.02)
            step.push({table: weights.clip(-1e4, 1e4) + random.normal(0, 0.01, 16)}, examples=1)
    return max(losses)


def diverges(lr, slow, mode="auto"):
    mode = "lockstep" if verdict.CONTROL else mode
    with (
        paceline.local_cluster(1, mode=mode, min_workers=WORKERS) as job,
        multiprocessing.get_context("fork").Pool(WORKERS) as pool,
    ):
        worst = max(pool.starmap(train, [(job, me, lr, slow) for me in range(WORKERS)], 1))
    print(f"the loss began at 1, and its highest after clock 100 is {worst:.3g}")
    return worst > 1
