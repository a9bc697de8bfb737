"""A table of counters with expire_after forgets nothing while its pushes say weightless=True.

With expire_after=5, each of 60 clocks adds 1 to a new key. All 60 rows are still there, so the
table grows without end. With --control the pushes have a weight, and the old rows go.

Kind: broken promise
Needs: plain use
Promise: T19; docs/python.md: a row is forgotten "once more than this many clocks have passed since
  its last push", and a weightless push only "has no part in the fleet's mean". docs/tables.md says
  "has trained for", but excepts only "clocks in which every step was empty".
Cause: src/core/protocol/ledger/ledger.cc, Ledger::CountTraining, counts a clock only if
  WeightOf(step) > 0.
"""

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(shards=1) as job, paceline.connect(job) as worker:
        counts = worker.sparse("counts", dim=1, expire_after=5)
        for step, key in worker.steps(range(60)):
            step.push({counts: ([key], [[1]])}, weightless=not CONTROL)
        old = paceline.observe(job).read({"counts": range(50)})["counts"].sum()
        print(f"{old:.0f} of the 50 rows that are ten or more clocks old are still there")
        return old > 0


if __name__ == "__main__":
    conclude(main)
