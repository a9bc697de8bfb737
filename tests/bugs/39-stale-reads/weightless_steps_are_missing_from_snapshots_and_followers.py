"""Acknowledged weightless pushes are missing from new snapshots and from followers, for as long as
nobody trains.

A worker trains, and then counts 10 validation batches into an additive table with
push(weightless=True), waiting for each ticket. An observer reads 10. follower.wait() gives 0 with a
staleness under a second. A *new* snapshot gives 0 too, whenever any follower or older snapshot is
open anywhere. There is no fault and no error. With --control the pushes are not weightless. With
--restart, a snapshot that was taken before the pushes changes from 0 to 10 after `down` and `up` of
a job in memory.

Kind: wrong answer
Needs: plain use
Promise: L59, docs/python.md: a snapshot "has all that was acknowledged before it", and "its reads
  all hold exactly snapshot.version". docs/serving.md: `wait` gives "a Model that holds all that was
  acknowledged before the call".
Cause: src/core/protocol/ledger/commands.cc, NoteTablesChangedBy counts a round only if
  `scale->share > 0`. A round of weightless steps has share 0 (WeightOf in weighing.cc), though its
  delta is applied. So `tables_changed` stands still: CanShareNewest (pins.cc) hands out the old
  pin, Tracker::NeededVersion sees no news, and ServedShard::FollowPins pins newer rows under the
  old version.
"""

# Variants: --restart
import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude, need

QUERY, RESTART = {"counts": [7]}, "--restart" in sys.argv


def value(source):
    return float(source.read(QUERY)["counts"][0, 0])


def main():
    with (
        paceline.local_cluster(1, durability="memory" if RESTART else "disk") as job,
        paceline.connect(job) as worker,
    ):
        counts = worker.sparse("counts", dim=1)
        weights = worker.dense("weights", 1, optimizer=paceline.SGD(lr=0.1))
        worker.begin().push({weights: [1]}).wait()
        observer = paceline.observe(job)
        with paceline.follow(job) as follower, observer.snapshot() as earlier:
            need(value(earlier) == 0, "the table starts empty")
            for _ in range(10):
                worker.begin().push({counts: ([7], [[1]])}, weightless=not CONTROL).wait()
            need(value(observer) == 10, "the steps are applied")
            if RESTART:
                for command in ("down", "up"):
                    subprocess.run(
                        ["paceline", command, "--job", job], check=True, capture_output=True
                    )
                try:
                    print(
                        f"the snapshot from before the pushes read 0, and now reads "
                        f"{value(earlier)}"
                    )
                    return value(earlier) != 0
                except paceline.SnapshotLost as error:
                    return print(error)
            time.sleep(2)
            with follower.wait(20) as model, observer.snapshot() as snapshot:
                got = value(model), value(snapshot)
            print(
                f"acknowledged: 10; follower.wait() and a new snapshot: {got}; staleness "
                f"{follower.staleness:.2f} s"
            )
            return got != (10, 10)


if __name__ == "__main__":
    conclude(main)
