"""A renamed file is not known by its new name if a copy of it was once set aside.

b.parquet, a copy of a.parquet with its time, is set aside and deleted. a.parquet is renamed
c.parquet, which the pass sees. Then it is copied into a partition's folder in place of the first,
and is trained again. In the control there never was a copy.
"""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import verdict
from counted_rows import is_broken, put, train


def main(job, folder, control):
    pq.write_table(pa.table({"ad": np.arange(3000)}), folder / "a.parquet")
    train(job, folder)
    if not control:
        shutil.copy2(folder / "a.parquet", folder / "b.parquet")
        train(job, folder)
        (folder / "b.parquet").unlink()
    path = (folder / "a.parquet").rename(folder / "c.parquet")
    train(job, folder)
    put(folder / "day=1" / "c.parquet", path.read_bytes())
    path.unlink()
    train(job, folder)
    return is_broken(job, 3000)


verdict.conclude(verdict.on_cluster, main)
