"""A shard is nearly full, and eight workers in lockstep each push an eighth of its rows. The
replicas must keep their memory, also at a replay, so some steps are refused, and say why. The
others count once each.

With `--async` the steps take several rounds, and with `--same-rows` their sum is small. Neither may
be refused. With `--new-ids` the shard is empty, and the steps bring narrow rows to a table with
`max_rows`. The control pushes an eighth as many rows.

Promise: docs/flow-control.md#memory
"""
# Variants: --async --same-rows --new-ids

import sys

import limited
import numpy as np

import paceline

import verdict

WORKERS = 8
NEW_IDS, ASYNC, SAME_ROWS = (it in sys.argv for it in ("--new-ids", "--async", "--same-rows"))
ROWS, DIM = (1_000_000, 1) if NEW_IDS else (25_200, 250)
SHARED_ROWS = 45_000  # Two such steps would not fit a round, if they had no row in common.
workers = []  # To close one would wait for the job.


def main(folder):
    def clock(stride, part, is_shared=False):
        tickets = []
        for rank, worker in enumerate(workers):
            keys = np.arange(SHARED_ROWS) if is_shared else rank * ROWS + np.arange(ROWS)
            keys = keys[part::stride]
            rows = np.ones((len(keys), DIM), np.float32)
            tickets.append(worker.begin().push({tables[rank]: (keys, rows)}))
        return [limited.refusal_of(ticket) for ticket in tickets]

    mode = "async" if ASYNC else "lockstep"
    limited.start(folder, f"--replicas 3 --mode {mode} --min-workers {WORKERS}")
    workers.extend(paceline.connect("job", name=f"w{rank}") for rank in range(WORKERS))
    options = {"max_rows": 20_000} if NEW_IDS else {}
    tables = [worker.sparse("rows", DIM, **options) for worker in workers]
    for part in range(0 if NEW_IDS else 16):
        verdict.need(not any(clock(16, part)), "a full shard")
    refusals = clock(8 if verdict.CONTROL else 1, 0, SAME_ROWS)
    print(*refusals, sep="\n")
    if any(refusals) and (ASYNC or SAME_ROWS or verdict.CONTROL):
        return True
    if all(refusals) or any(it and "memory_mb" not in it for it in refusals):
        return True
    if not NEW_IDS and not SAME_ROWS:
        found = limited.first_values(np.arange(WORKERS) * ROWS)
        if list(found) != [1 if it else 2 for it in refusals]:
            return True
    return limited.overruns_now_or_at_replay()


verdict.conclude(verdict.in_folder, main)
