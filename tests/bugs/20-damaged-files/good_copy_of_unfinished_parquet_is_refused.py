"""A good copy of Parquet does not mend it, if it comes before the pass has reached the damage.

a.parquet is damaged in its last row group. A worker trains the first groups and is stopped. The
file is fetched again, and the rest of it is never trained. In the control the first worker has
come to the damage.
"""

# Open: expected to fail.

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import verdict
from counted_rows import is_broken, put, train


def main(job, folder, control):
    path = folder / "a.parquet"
    table = pa.table({"ad": np.arange(30000)})
    pq.write_table(table, path, row_group_size=1000, write_page_checksum=True)
    good = path.read_bytes()
    at = len(good) - 7000
    bad = good[:at] + b"\xff" * 8 + good[at + 8 :]
    put(path, bad)
    train(job, folder, steps=None if control else 4)
    put(path, good)
    train(job, folder)
    train(job, folder)
    return is_broken(job, 30000)


verdict.conclude(verdict.on_cluster, main)
