"""After a rollback to a table's earlier width, right calls that give its name are refused, however
often they are made.

"ads" is dropped and declared wider, and the job is then rolled back. tables() gives the width as 2,
yet a worker's push of such rows is told that the table "has rows of width 5". step.read and
snapshot.keys say "another shape", though the caller named none. observer.read copes. With --control
the new table is as wide as the old.

Kind: broken promise
Needs: rare
Promise: docs/checkpoints.md (Rolling back): "Workers and readers wait, and then go on by
  themselves". L59 for keys.
Cause: python/paceline/_table.py, Catalog.find keeps a name's shape. Only _Reader._read in
  _observer.py refreshes it.
"""

import tempfile

import paceline

from verdict import CONTROL, conclude, need


def main():
    saved = tempfile.mkdtemp() + "/saved"
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        observer = paceline.observe(job)
        worker.sparse("ads", 2)
        paceline.checkpoint(saved, job)
        paceline.drop_table("ads", job)
        worker.sparse("ads", 2 if CONTROL else 5, expire_after=100)
        observer.snapshot().keys("ads")
        paceline.restore(saved, job, replace=True)
        need(
            worker.tables()["ads"].dim == observer.tables()["ads"].dim == 2, "the old table is back"
        )
        refused = 0
        for what, call in 2 * [
            ("keys", lambda: observer.snapshot().keys("ads")),
            ("read", lambda: worker.begin().read({"ads": [1]})),
            ("push", lambda: worker.begin().push({"ads": ([1], [[1, 1]])}).wait(30)),
        ]:
            try:
                call()
            except ValueError as error:
                refused += 1
                print(what, "is refused:", error)
        return refused > 3


if __name__ == "__main__":
    conclude(main)
