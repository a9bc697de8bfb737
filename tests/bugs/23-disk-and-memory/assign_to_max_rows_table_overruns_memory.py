"""A table with `max_rows` is full, and one `assign` brings as many new ids as it holds. The
replica must keep its memory, also at replay, or refuse that. The control assigns to the ids that
the table has, which must be taken.

Promise: docs/flow-control.md, Memory
"""

import limited
import numpy as np

import paceline

import verdict

ROWS, DIM = 490_000, 16


def main(folder):
    limited.start(folder, "--replicas 1 --mode async")
    with paceline.connect("job") as worker:
        options = {"optimizer": paceline.Adam(amsgrad=True), "average": 0.99, "max_rows": ROWS}
        table, rows = worker.sparse("rows", DIM, **options), np.ones((ROWS, DIM), np.float32)
        for keys in np.split(np.arange(ROWS), 20):
            worker.begin().push({table: (keys, rows[: len(keys)])}).wait(120)
        first = 0 if verdict.CONTROL else ROWS
        try:
            worker.assign({table: (first + np.arange(ROWS), rows)}, timeout=120)
        except ValueError as refusal:
            verdict.need(first and "new rows was refused" in str(refusal), str(refusal))
        worker.assign({table: (2 * ROWS + np.arange(50_000), rows[:50_000])}, timeout=120)
    return limited.overruns_now_or_at_replay()


verdict.conclude(verdict.in_folder, main)
