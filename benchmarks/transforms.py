"""What a FilePass's transform adds to a step: python benchmarks/transforms.py

The step sleeps, as one that waits for a GPU does, and the transform keeps a core busy.
"""

import argparse
import statistics
import tempfile
import time
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

COLUMNS, STEP_SECONDS = 26, 0.05


def transform(seconds: float, batch: Any) -> Any:
    until = time.process_time() + seconds
    ids = np.stack([column.to_numpy() for column in batch.columns], axis=1)
    while time.process_time() < until:
        pass
    return ids


def step_times(job: str, files: paceline.FilePass) -> list[float]:
    ends = []
    with paceline.connect(job) as worker:
        for step, _ in worker.steps(files):
            time.sleep(STEP_SECONDS)
            step.push()
            ends.append(time.perf_counter())
    return [later - earlier for earlier, later in pairwise(ends)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batches", type=int, nargs="+", default=[1024, 16384])
    parser.add_argument("--steps", type=int, default=100)
    options = parser.parse_args()
    slow = partial(transform, 0.1)
    ways: dict[str, dict[str, Any]] = {"none": {}}
    ways |= {f"{count} processes": {"transform": slow, "processes": count} for count in (1, 4)}
    with tempfile.TemporaryDirectory() as folder, paceline.local_cluster() as job:
        for batch in options.batches:
            path, random = Path(folder, f"{batch}.parquet"), np.random.default_rng(batch)
            ids = random.zipf(1.1, (COLUMNS, batch * options.steps))
            pq.write_table(pa.table(list(ids), [*map(str, range(COLUMNS))]), path, 1 << 17)
            for way, more in ways.items():
                times = step_times(job, paceline.FilePass(f"{way} {batch}", path, batch, **more))
                mean, most = statistics.mean(times) * 1000, max(times) * 1000
                print(f"batch {batch}, {way}: a step takes {mean:.1f} ms, and at most {most:.1f}")


if __name__ == "__main__":
    main()
