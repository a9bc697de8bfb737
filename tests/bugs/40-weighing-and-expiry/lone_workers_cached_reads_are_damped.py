"""A job's only worker has its learning rate damped tenfold and more if it reads with cached=True.

It pushes a gradient of -1 to a new row in each step, under SGD with a rate of 1. Each row should
move by 1. Most move by far less, and by other amounts in each run. There is no fault and no error.
With --control the reads are not cached.

Kind: wrong answer
Needs: plain use
Promise: docs/python.md (Tables), of `age_aware`: "The damping is exactly 1 in lockstep, and for a
  lone worker."
Cause: src/client/step.cc, Step::read. Only the wait for its own pushes keeps a lone worker's age at
  0, and a cached read skips that wait. RowCache::Find leaves out of the age the worker's settled
  steps, but not those that are still pending.
"""

import paceline

from verdict import CONTROL, conclude

STEPS = 20


def main():
    with paceline.local_cluster(2) as job:
        with paceline.connect(job) as worker:
            table = worker.sparse("t", 1, optimizer=paceline.SGD(lr=1))
            for step, key in worker.steps(range(STEPS)):
                step.read({table: [key]}, cached=not CONTROL)
                step.push({table: ([key], [[-1]])}, examples=1)
        rows = paceline.observe(job).read({"t": range(STEPS)})["t"][:, 0]
        print("each row should have moved by 1:", rows.round(2))
        return bool((rows != 1).any())


if __name__ == "__main__":
    conclude(main)
