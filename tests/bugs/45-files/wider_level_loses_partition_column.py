"""A pass that is given a partition's folder, and later the whole table, hands out that partition's
rows with no `day`.

A loop over clicks/day=1 ends early. The next is given clicks/, so `day` is a column. The rest of
day 1 comes without it: KeyError in most batches, and a silent null in the one that spans into day
2. With --control the first loop is given clicks/ too.

Kind: wrong answer
Needs: plain use (no `columns=`; a loop that ended early, or a rollback into it)
Promise: D27, D28 (docs/data-sources.md, Files): "Folders named `key=value` become columns", and
  "The pass may be given any level of a table, and another level later."
Cause: Reader._complete (python/paceline/_files/reading.py) adds the keys in details["below"], which
  the job stored for the place of the loop that first read the file, and not those below this loop's
  place.
"""

from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def main(job, scratch, control):
    for day in 1, 2:
        (scratch / f"day={day}").mkdir()
        ids = range(1000 * day, 1000 * day + 500)
        pq.write_table(pa.table({"id": ids}), scratch / f"day={day}" / "part.parquet")
    with paceline.connect(job) as worker:
        place = scratch if control else scratch / "day=1"
        for step, _ in worker.steps(paceline.FilePass("clicks", place, batch=64)):
            step.push().wait()
            break
    got = Counter()
    with paceline.connect(job) as worker:
        for _, batch in skipping(worker.steps(paceline.FilePass("clicks", scratch, batch=64))):
            got.update(
                (row["id"] // 1000, row.get("day", "no column")) for row in batch.to_pylist()
            )
    print(f"expected: each row has its folder's day\nseen: rows by (folder, day): {dict(got)}")
    return any(folder != day for folder, day in got)


if __name__ == "__main__":
    conclude(on_cluster, main)
