"""One Parquet file that lacks some 200 of the chosen columns makes every loop raise, so the good
files are not trained.

A wide table of features has grown from 100 columns to 350, and `columns=` names all. The loop
raises "... needs a path, which has 16384 bytes at most with its details", at each start. With
--control the old file lacks only 50.

Kind: crash
Needs: plain use
Promise: D30 (docs/data-sources.md): "A column in `columns=` that only some files have is null in
  the others." D15 (docs/data.md): "A bad file never stops the others."
Cause: Reader._read_parquet (python/paceline/_files/reading.py) puts the schema of the absent
  columns in the part's details, at about 80 bytes a column. CheckReading
  (src/core/protocol/ledger/file_rules.cc) refuses over 16 KiB, and with that the whole survey.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster

COLUMNS = ["id", *(f"user_feature_{n:03}" for n in range(349))]


def main(job, scratch, control):
    for day, width in enumerate([300 if control else 100, 350, 350]):
        ids = np.arange(100 * day, 100 * day + 100)
        pq.write_table(pa.table(dict.fromkeys(COLUMNS[:width], ids)), scratch / f"day{day}.parquet")
    for _ in range(2):
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            try:
                for step, batch in worker.steps(
                    paceline.FilePass("clicks", scratch, 64, columns=COLUMNS)
                ):
                    step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
            except paceline.InvalidArgument as error:
                print("raised:", error)
    counts = paceline.observe(job).read({"seen": np.arange(300)})["seen"].reshape(3, 100)
    print(f"expected: [100, 100, 100] rows by file\nseen: {counts.sum(1).astype(int).tolist()}")
    return (counts[1:] != 1).any()


if __name__ == "__main__":
    conclude(on_cluster, main)
