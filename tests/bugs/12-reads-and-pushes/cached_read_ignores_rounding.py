"""A bf16 table's pushes and reads are rounded, and no weight is ever infinite. A cached read of an
additive table adds the worker's own pushes as they were given, so it returns values that the table
never held: 257 and 514 where the table has 256 and 512, and infinity where the table stops at the
largest float. With --control the reads are not cached.
"""

import numpy as np

import paceline

from verdict import CONTROL, conclude

LARGEST = float(np.finfo(np.float32).max)


def main(control):
    bad = False
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        observer = paceline.observe(job)
        for table, value, keys in (
            (worker.sparse("narrow", 1, bf16=True), 257.0, [7]),
            (worker.sparse("large", 1, init=paceline.Constant(LARGEST)), 1e31, [7] * 4),
        ):
            for pushes in range(3):
                step = worker.begin()
                seen = step.read({table: [7]}, cached=not control)[table].item()
                true = observer.read({table: [7]})[table].item()
                print(
                    f"{table.name}: after {pushes} pushes of {value:g}, expected {true:g}, "
                    f"seen {seen:g}"
                )
                bad |= seen != true
                step.push({table: (keys, [value] * len(keys))}).wait()
    return int(bad)


if __name__ == "__main__":
    conclude(main, CONTROL)
