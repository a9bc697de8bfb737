"""Stores a series of checkpoints that share rows, and an export with its increments.

    python tests/formats/record_layers.py tests/formats/layers-FORMAT.tar.xz

Run it when the format of either changes. tests/python/test_formats.py knows what the archive holds.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from story import numbers, run

import paceline


def record(folder):
    with paceline.local_cluster(shards=2) as job, paceline.connect(job) as worker:
        steady = np.arange(2000), numbers(1, 2000, 2)
        worker.sparse("steady", 2, init=paceline.Uniform(-1, 2, seed=9), values=steady)
        worker.sparse("rare", 1, min_count=3)
        worker.sparse("expiring", 1, expire_after=1)
        worker.dense("tower", 6, shape=(2, 3))
        for day in range(3):
            updates = {"steady": ([day], [[1, 1]]), "expiring": ([day], [1]), "tower": np.ones(6)}
            updates["rare"] = np.arange(day + 1), np.ones(day + 1)
            worker.begin().push(updates).wait(60)
            run(job, "checkpoint", folder / "series", "--keep=1")
            paceline.export(
                folder / f"day{day}", job, since=folder / f"day{day - 1}" if day else None
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(Path(scratch))
        subprocess.run(["tar", "-cJf", sys.argv[1], "-C", scratch, "."], check=True)
