"""A slow rank that is killed and restarted near the end of a run weighs each of its last examples
four times.

Four ranks have 60 batches each, in the default mode, with reduce="mean". One is three times slower,
so it ends alone, and each of its examples moves its row by a quarter, as the others' did. It is
killed once they have left, and resumes from its cursor. Its examples now move their rows by 1. With
--control it is not killed.

Kind: wrong answer
Needs: ordinary fault
Promise: C51, docs/modes.md (A rank that ends alone): "its n-th step is weighed as one of as many as
  the fleet had at its n-th clock, so every example counts the same".
Cause: src/core/protocol/client/membership.cc. FleetHistory and `own_clock_` live only in the
  worker's process, and a new one knows only the fleet of the moment.
"""

import multiprocessing
import time

import paceline

from verdict import CONTROL, conclude, need

RANKS, BATCHES = 4, 60
mp = multiprocessing.get_context("fork")


def rank(job, i):
    with paceline.connect(job, f"rank{i}") as worker:
        sgd = paceline.SGD(lr=1, age_aware=False)
        table = worker.sparse("t", dim=1, optimizer=sgd, reduce="mean")
        for step, n in worker.steps(range(int(worker.cursor or 0), BATCHES)):
            time.sleep(0.15 if i == 0 else 0.05)
            step.push({table: ([BATCHES * i + n], [[-1]])}, examples=1, cursor=b"%d" % (n + 1))


def start(job, i):
    process = mp.Process(target=rank, args=(job, i))
    process.start()
    return process


def main():
    with paceline.local_cluster(shards=1, min_workers=RANKS) as job:
        slow, *fast = [start(job, i) for i in range(RANKS)]
        [each.join(60) for each in fast]
        time.sleep(1)
        need(slow.is_alive(), "the slow rank is still training")
        if not CONTROL:
            slow.kill()
            slow = start(job, 0)
        slow.join(60)
        need(slow.exitcode == 0, "the slow rank ends")
        rows = paceline.observe(job).read({"t": range(BATCHES)})["t"][:, 0]
        print(
            f"expected 0.25 for each of the slow rank's examples; every fifth: {rows[::5].round(2)}"
        )
        return rows[-10:].mean() > 0.4


if __name__ == "__main__":
    conclude(main)
