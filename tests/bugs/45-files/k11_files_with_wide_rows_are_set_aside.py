"""Files that keep the contract are not trained: text whose first row begins with the same 4 KiB as
another file's first row.

Each file is a CSV of 2,500 one-hot columns, mostly zero, with the row's id last. All rows of all
files differ. With --control the id is the first column.
Kind: lost data (four of five days are set aside until an operator admits each; they are named)
Needs: plain use
Promise: D1 (docs/data.md, The contract): a file that "appears whole at an unused path, never
  changes, and holds only new rows" has each row trained once. Rule 3 there states the mechanism,
  but here the files share not one row.
Cause: python/paceline/_files/text.py hashes an opening of 4 KiB (_OPENING_BYTES), even where that
  is less than one row.
"""

import gzip

import numpy as np

import paceline

import verdict

COLUMNS, DAYS, ROWS = 2500, 5, 20


def main(job, scratch, control):
    for day in range(DAYS):
        lines = [",".join(f"c{it}" for it in range(COLUMNS + 1))]
        for row in range(day * ROWS, (day + 1) * ROWS):
            cells = ["0"] * COLUMNS
            cells[-1 - row] = "1"
            cells.insert(0 if control else COLUMNS, str(row))
            lines.append(",".join(cells))
        (scratch / f"day{day}.csv.gz").write_bytes(gzip.compress("\n".join([*lines, ""]).encode()))
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        for step, lines in worker.steps(paceline.FilePass("days", scratch, batch=10, header=True)):
            step.push(
                {
                    seen: (
                        [int(it.split(",")[0 if control else -1]) for it in lines],
                        np.ones(len(lines)),
                    )
                }
            )
    missed = int((paceline.observe(job).read({"seen": range(DAYS * ROWS)})["seen"] == 0).sum())
    print(f"{missed} of {DAYS * ROWS} rows are untrained")
    return missed > 0


verdict.conclude(verdict.on_cluster, main)
