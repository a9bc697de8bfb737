"""A Parquet file with two columns of one name, as a join gives, makes every loop with `columns=`
raise KeyError.

The file passes its first read and becomes a part, so the good file after it is never trained while
it is there. Nothing names it. With --control the second column has another name.

Kind: crash
Needs: rare
Promise: D15 (docs/data.md): "A bad file never stops the others."
Cause: Parquet.read (python/paceline/_files/parquet.py) ends in `table.select(columns)`, whose
  KeyError is no Unusable.
"""

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from skips import skipping
from verdict import conclude, on_cluster


def main(job, scratch, control):
    clicks = pa.table({"id": range(100), "time": range(100)})
    joined = clicks.join(clicks, "id", right_suffix="_2" if control else None)
    pq.write_table(joined, scratch / "monday.parquet")
    pq.write_table(
        pa.table({"id": range(100, 600), "time": range(500)}), scratch / "tuesday.parquet"
    )
    trained = set()
    for _ in range(2):
        with paceline.connect(job) as worker:
            try:
                for _, batch in skipping(
                    worker.steps(paceline.FilePass("clicks", scratch, 64, columns=["id", "time"]))
                ):
                    trained.update(batch["id"].to_pylist())
            except KeyError as error:
                print("raised KeyError:", error)
    good = len(trained - set(range(100)))
    print(f"expected: Tuesday's 500 rows\nseen: {good}")
    return good != 500


if __name__ == "__main__":
    conclude(on_cluster, main)
