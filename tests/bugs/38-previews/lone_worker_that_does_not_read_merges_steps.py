"""A job's only worker pushes under Adam in the default mode, and never reads. It must get the
weights of lockstep. The control reads in each step.

Promise: docs/modes.md, that a job's only worker trains as in lockstep
"""

import numpy as np

import paceline

import verdict


def train(mode):
    random = np.random.default_rng(0)
    with paceline.local_cluster(1, replicas=1, mode=mode) as job, paceline.connect(job) as worker:
        table = worker.dense("t", 4, optimizer=paceline.Adam(0.1))
        for _ in range(50):
            step = worker.begin()
            if verdict.CONTROL:
                step.read({table: None})
            ticket = step.push({table: random.normal(size=4) + 0.3})
        ticket.wait()
        return paceline.observe(job).read({"t": None})["t"]


def main():
    lockstep, default = train("lockstep"), train("auto")
    print(lockstep, default)
    return not np.allclose(lockstep, default, atol=1e-3)


verdict.conclude(main)
