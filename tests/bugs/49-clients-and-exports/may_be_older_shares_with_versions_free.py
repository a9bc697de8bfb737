"""snapshot(may_be_older=True) gives an old version once 12 are open, though 4 of the job's 16 are
free.

With --control 11 are open.

Kind: broken promise
Needs: rare
Promise: L61, docs/python.md: "A job keeps 16 versions at once. Beyond that `snapshot()` raises
  `ValueError`, unless `may_be_older=True` lets it share the newest"; paceline.h: "When they are all
  in use".
Cause: src/core/protocol/ledger/pins.cc, CanShareNewest, shares from kPinsBeforeSharing on. That is
  on purpose.
"""

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        table, observer, held = worker.dense("n", 1), paceline.observe(job), []
        for _ in range(11 if CONTROL else 12):
            held.append(observer.snapshot())
            worker.begin().push({table: [1]}).wait(30)
        with observer.snapshot(may_be_older=True) as snapshot:
            seen = snapshot.read({"n": None})["n"][0]
        print(
            f"{len(held)} versions are open and {len(held)} steps saved; the new snapshot has "
            f"{seen}"
        )
        return seen != len(held)


if __name__ == "__main__":
    conclude(main)
