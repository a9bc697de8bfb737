"""Trained Parquet is damaged in a column that the pass leaves out, and is trained again.
With --control it is written again undamaged."""

# Open: without its first rows, it passes for a new file.

from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from counted_rows import put
from verdict import conclude, on_cluster


def main(job, folder, control):
    file = Path(folder) / "a.parquet"
    pq.write_table(pa.table({"ad": range(3000), "other": range(3000)}), file)
    data, rows = file.read_bytes(), 0
    at = pq.read_metadata(file).row_group(0).column(1).dictionary_page_offset
    with paceline.connect(job) as worker, suppress(paceline.InvalidArgument):
        for content in data, data if control else data[:at] + b"\xff" * 16 + data[at + 16 :]:
            put(file, content)
            for step, batch in worker.steps(
                paceline.FilePass("p", file, batch=500, columns=["ad"])
            ):
                rows += len(batch["ad"])
                step.push()
    print(f"expected: 3000 rows\nseen: {rows}")
    return rows != 3000


if __name__ == "__main__":
    conclude(on_cluster, main)
