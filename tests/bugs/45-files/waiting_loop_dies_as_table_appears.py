"""A `TablePass` with `wait=` that waits for its table raises as soon as the writer makes
`_delta_log`, before commit 0.

Spark makes that folder first, and commits when its job ends. A copy of a table also makes the
folder before its files. Here a table arrives so, with three seconds between the folder and the
first commit. Every waiting worker ends with InvalidArgument. With --control the log's folder and
its first commit appear at once.

Kind: crash
Needs: plain use
Promise: D9, D34 (docs/data.md, data-sources.md): `wait` is how long to wait for new data. A table
  that is not there yet is waited for
  (tests/python/test_table_passes.py::test_a_loop_waits_for_the_table_and_for_its_commits).
Cause: DeltaSource.look (python/paceline/_files/delta.py) takes the existence of `_delta_log` for
  that of a table.
"""

import shutil
import threading
import time

import pyarrow as pa
from deltalake import write_deltalake

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def main(job, scratch, control):
    staged, table = scratch / "staged", scratch / "clicks"
    write_deltalake(staged, pa.table({"id": range(500)}))

    def write():
        time.sleep(2)
        (table if control else table / "_delta_log").mkdir(parents=True)
        for file in staged.glob("*.parquet"):
            shutil.copy(file, table)
        time.sleep(3)
        (staged / "_delta_log").rename(table / "_delta_log")

    trained, error = 0, None
    with paceline.connect(job) as worker:
        threading.Thread(target=write).start()
        try:
            for _, batch in skipping(
                worker.steps(paceline.TablePass("clicks", table, batch=64, wait=12))
            ):
                trained += len(batch)
        except paceline.InvalidArgument as raised:
            error = raised
    print(f"expected: it waits, and trains 500 rows\nseen: {trained} rows, error: {error}")
    return trained != 500


if __name__ == "__main__":
    conclude(on_cluster, main)
