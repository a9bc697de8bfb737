"""With two workers and no tower, the laggard never skips a clock, so the other runs at the
laggard's pace.

One worker's steps take 20 ms and the other's 100 ms, in steps() and the default mode, on a sparse
table. Both take about as many steps. With --control there is a second quick worker, and each takes
over four times as many as the laggard.

Kind: broken promise
Needs: plain use
Promise: L13, docs/python.md: "In `steps()` a laggard skips to the fleet's clock"; C42,
  docs/modes.md (Catch-up).
Cause: src/core/protocol/client/membership.cc, NextClockAfter, skips to the ledger's median.
  Ledger::MeasureClocks takes the lower median, which is the laggard's own clock whenever half of
  the fleet lags. Only a tower's waves mend that.
"""

import threading
import time

import paceline

from verdict import CONTROL, conclude, need

SECONDS = {"slow": 0.1, "quick": 0.02} | ({"quick2": 0.02} if CONTROL else {})


def train(job, name, done):
    with paceline.connect(job, name) as worker:
        table, end = worker.sparse("t", 1, optimizer=paceline.SGD()), time.monotonic() + 8
        for count, step in enumerate(worker.steps()):
            step.read({table: [1]})
            time.sleep(SECONDS[name])
            step.push({table: ([1], [[1]])})
            if time.monotonic() > end:
                done[name] = {"steps": count + 1, "clocks skipped": step.clock - count}
                break


def main():
    with paceline.local_cluster(2, min_workers=len(SECONDS)) as job:
        done = {}
        workers = [
            threading.Thread(target=train, args=(job, name, done), daemon=True) for name in SECONDS
        ]
        [each.start() for each in workers]
        [each.join(60) for each in workers]
        need(len(done) == len(SECONDS), "all workers end")
        print(done)
        return done["slow"]["clocks skipped"] < 10


if __name__ == "__main__":
    conclude(main)
