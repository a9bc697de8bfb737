"""An error of transform= is lost, and comes early as "a process has died, perhaps out of memory".

The transform raises the script's own exception, whose __init__ takes two arguments, for the sixth
batch. The loop gets neither it nor its text. It is told that a process has died, which none has,
and at an earlier, sound batch. A script that catches the error and goes on gets that for every
later batch. A DataLoader's workers pass on the text and traceback of such an exception. --control
raises a ValueError.
"""

# Open: an error that cannot be unpickled breaks the pool.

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
