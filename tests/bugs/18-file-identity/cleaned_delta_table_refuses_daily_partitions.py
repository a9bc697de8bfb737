"""A Delta table that only adds files is refused after its log is cleaned, if the pass gets a part.

Each day's run gives the pass that day's partition. That works until the log's first commits are
cleaned up, and is then refused for good, though no file is gone.
With `--bad-file` the pass gets the whole table, and one trained file is cut short, which stops
all the others. In the control the log is not cleaned.
"""

# Open: expected to fail.
# Variants: --bad-file

import json
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import verdict
from counted_rows import is_broken, put, train


class Table:
    """As delta-rs writes one that only appends."""

    def __init__(self, folder):
        self.folder, self.log, self.added = folder, folder / "_delta_log", []
        self.log.mkdir()

    def append(self, day):
        path = self.folder / f"day={day}" / "part.parquet"
        path.parent.mkdir()
        pq.write_table(pa.table({"ad": np.arange(100) + 100 * day}), path)
        self.added.append({"add": {"path": f"day={day}/part.parquet"}})
        put(self.log / f"{day:020}.json", json.dumps(self.added[-1]).encode())
        return path

    def clean(self):
        last = len(self.added) - 1
        pq.write_table(
            pa.Table.from_pylist(self.added), self.log / f"{last:020}.checkpoint.parquet"
        )
        for version in range(last):
            (self.log / f"{version:020}.json").unlink()


def main(job, folder, control):
    table, has_bad_file = Table(folder), "--bad-file" in sys.argv
    first = table.append(0)
    train(job, folder if has_bad_file else first.parent)
    second = table.append(1)
    if not control:
        table.clean()
    if has_bad_file:
        put(first, first.read_bytes()[:-10])
    train(job, folder if has_bad_file else second.parent)
    return is_broken(job, 200)


verdict.conclude(verdict.on_cluster, main)
