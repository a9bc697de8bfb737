"""Narrow rows fill most of a shard, and the operator gives their table a `max_rows` of a tenth of
them. The replicas must evict the others within their memory, also at a replay. The control changes
nothing.

Promise: docs/promises.md: memory is bounded
"""

import limited
import numpy as np

import paceline

import verdict

STEP_ROWS, ROWS = 200_000, 8_000_000


def main(folder):
    limited.start(folder, "--replicas 1")
    with paceline.connect("job") as worker:
        table = worker.sparse("ids", 1, optimizer=paceline.SGD(0.1), expire_after=10**6)
        for first in range(0, ROWS, STEP_ROWS):
            keys = first + np.arange(STEP_ROWS)
            worker.begin().push({table: (keys, np.ones(STEP_ROWS))}).wait(120)
    if not verdict.CONTROL:
        limited.cli(f"table set ids max_rows={ROWS // 10}")
        with paceline.observe("job") as observer, observer.snapshot(timeout=120) as version:
            kept = np.sort(version.keys("ids"))
        verdict.need(np.array_equal(kept, np.arange(ROWS - ROWS // 10, ROWS)), "the newest stay")
    return limited.overruns_now_or_at_replay()


verdict.conclude(verdict.in_folder, main)
