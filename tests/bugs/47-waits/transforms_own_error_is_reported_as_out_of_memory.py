"""An error of transform= comes with its text when its batch is due, also if its class takes two
arguments (docs/data.md). --control raises a ValueError.
"""

import time
import traceback

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_patient_cluster


class BadRow(Exception):
    def __init__(self, row, cause):
        super().__init__(f"row {row} has {cause}")


def main(job, scratch, control):
    pq.write_table(pa.table({"id": range(100)}), scratch / "a.parquet")

    def transform(batch):
        if batch["id"][0].as_py() == 50:
            raise ValueError("row 50 has no price") if control else BadRow(50, "no price")
        time.sleep(0.3)
        return batch

    files = paceline.FilePass("p", scratch, 10, transform=transform, processes=4)
    rows, told = 0, ""
    with paceline.connect(job) as worker:
        try:
            for step, batch in worker.steps(files):
                rows += len(batch)
                step.push()
        except Exception as error:
            told = "".join(traceback.format_exception(error))
            print(f"expected: 'row 50 has no price' after 50 rows\nseen: {error!r} after {rows}")
    return rows != 50 or "row 50 has no price" not in told


if __name__ == "__main__":
    conclude(on_patient_cluster, main)
