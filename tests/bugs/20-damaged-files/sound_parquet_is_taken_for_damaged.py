"""Sound Parquet is set aside as "a damaged copy" if one of its first values has no form in Python.

An export of a fixed number of rows is overwritten with other rows. One has the date 0000-01-01, as
databases write for none, in a column that the script never looks at. In the control it is 1970.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import verdict
from counted_rows import is_broken, train

YEAR_ZERO = -719_528


def main(job, folder, control):
    for export in range(2):
        days = np.full(3000, 20_000, np.int32)
        days[7] = YEAR_ZERO if export and not control else 0
        rows = {"ad": np.arange(3000) + 3000 * export, "joined": pa.array(days, pa.date32())}
        pq.write_table(pa.table(rows), folder / "latest.parquet")
        train(job, folder)
    return is_broken(job, 6000)


verdict.conclude(verdict.on_cluster, main)
