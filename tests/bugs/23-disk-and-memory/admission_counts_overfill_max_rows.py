"""A table has `min_count=2`, and the `max_rows` that the job suggests. It fills, and then meets ids
that come once. No push may be refused, the replica must keep its memory, and the job must take its
own checkpoint back. The control has no `min_count`.

Promise: docs/tables.md: with `max_rows`, the job runs in fixed memory
"""

import re

import limited
import numpy as np

import paceline

import verdict

IDS = 100_000


def main(folder):
    def push(first):
        worker.begin().push({table: (first + np.arange(IDS), np.ones(IDS))}).wait(120)

    limited.start(folder, "--replicas 1")
    options = {"optimizer": paceline.FTRL()} | ({} if verdict.CONTROL else {"min_count": 2})
    with paceline.connect("job") as worker:
        try:
            worker.sparse("ids", 1, max_rows=10**9, **options)
        except paceline.InvalidArgument as error:
            rows = int(re.search(r"max_rows=(\d+)", str(error))[1])
        table = worker.sparse("ids", 1, max_rows=rows, **options)
        for first in range(0, rows + IDS, IDS):
            push(first)
            push(first)
        for first in range(0, int(rows * 2.95), IDS):
            push(10**9 + first)
    limited.cli("checkpoint saved")
    is_refused = limited.cli("restore saved --replace", check=False) != 0
    return limited.overruns_now_or_at_replay() or is_refused


verdict.conclude(verdict.in_folder, main)
