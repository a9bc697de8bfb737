"""A lone script that starts just after a fleet was killed is weighed as one of that fleet, long
after all of it has been declared dead.

Four workers with default names take 50 steps each, and are killed. A lone worker with a default
name connects at once, and trains only when the job has given all four up. Its 50 steps weigh 1/4.
With --control it also connects only then, and they weigh 1.

Kind: wrong answer, as in 0.8.0
Needs: an ordinary fault (a launch is killed within `start_timeout`, and a smaller one follows)
Promise: docs/modes.md (A rank that ends alone): a new name is a newcomer, and "A lone worker's
  batch is always a whole clock"
"""

import subprocess
import sys

import paceline

import verdict

STEPS = 50
FLEET = f"""
import os, sys, paceline
workers = [paceline.connect(sys.argv[1]) for _ in range(4)]
for worker in workers:
    worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
for worker in workers * {STEPS}:
    worker.begin().push(dict(t=([-1], [[-1]])), examples=1).wait()
os.kill(os.getpid(), 9)
"""


def main(job, _, control):
    def await_deaths():
        def count():
            return sum(it["state"] == "dead" for it in paceline.status(job)["workers"])

        verdict.wait_until(lambda: count() == 4, "the fleet is declared dead")

    verdict.need(subprocess.run([sys.executable, "-c", FLEET, job]).returncode == -9, "it trains")
    if control:
        await_deaths()
    with paceline.connect(job) as worker:
        worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
        await_deaths()
        for step, key in worker.steps(range(STEPS)):
            step.push({"t": ([key], [[-1]])}, examples=1).wait(120)
    weights = paceline.observe(job).read({"t": range(STEPS)})["t"][:, 0]
    print("the lone worker's steps weigh", weights)
    return weights.mean() < 0.9


verdict.conclude(verdict.on_cluster, main)
