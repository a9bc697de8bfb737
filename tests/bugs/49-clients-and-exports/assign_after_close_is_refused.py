"""assign() after close() raises "worker is closed" for any table that this worker had not used
before.

One worker declares and trains a table. Another connects, closes, and then assigns to that table by
name. With --control it looks the table up before it closes.

Kind: broken promise
Needs: plain use
Promise: L33, docs/python.md: assign "works after `close` too".
Cause: python/paceline/_table.py, Catalog.find looks an unknown name up through Worker::table
  (src/client/worker_tables.cc), which refuses a closed worker. Assign itself would open a new
  connection.
"""

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        with paceline.connect(job) as trainer:
            trainer.begin().push({trainer.dense("bias", 1): [1]})
        with paceline.connect(job) as worker:
            if CONTROL:
                worker.table("bias")
        try:
            worker.assign({"bias": [5]}, timeout=20)
        except paceline.Error as error:
            print(f"assign raised {error!r}")
            return True
        return paceline.observe(job).read({"bias": None})["bias"][0] != 5


if __name__ == "__main__":
    conclude(main)
