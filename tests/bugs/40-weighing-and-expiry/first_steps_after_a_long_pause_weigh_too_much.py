"""After the fleet has paused for longer than `start_timeout`, its first steps weigh too much.

Eight ranks train, pause together as for a long validation, and resume. All eight have rejoined and
begun their next step before any pushes it. Those steps should weigh 1/8 each, as all others do.
They weigh 1, 1/2, 1/3 and so on. With --control the pause is within `start_timeout`.

Kind: wrong answer, and a regression: 0.8.0 gives each 1/8
Needs: plain use (by default, two minutes between epochs)
Promise: docs/modes.md (A rank that ends alone): "every example counts the same"
Cause: JoinFleet in src/core/protocol/ledger/fleet.cc returns early for the same session, and leaves
  `parked_millis` set. So Trains() leaves out a rank that is live again, until its step is saved.
"""

import contextlib
import time

import paceline

from verdict import CONTROL, conclude

RANKS = 8
SETTINGS = {"start_timeout": 120 if CONTROL else 5, "silent_timeout": 60, "stuck_timeout": 60}


def train(workers, turn):
    steps = [worker.begin(120) for worker in workers]
    for rank, step in enumerate(steps):
        step.push({"t": ([turn * RANKS + rank], [[-1]])}, examples=1).wait(120)


def main():
    with paceline.local_cluster(1, replicas=1, **SETTINGS) as job:
        workers = [paceline.connect(job, f"rank{rank}") for rank in range(RANKS)]
        for worker in workers:
            worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
        train(workers, 0)
        with contextlib.ExitStack() as pauses:
            for worker in workers:
                pauses.enter_context(worker.paused())
            time.sleep(8)
        train(workers, 1)
        train(workers, 2)
        for worker in workers:
            worker.close()
        weights = paceline.observe(job).read({"t": range(3 * RANKS)})["t"].reshape(3, RANKS)
        print(
            "the steps' weights, with the pause after the first line:", weights.round(3), sep="\n"
        )
        return bool(weights[1].max() > 2 / RANKS)


if __name__ == "__main__":
    conclude(main)
