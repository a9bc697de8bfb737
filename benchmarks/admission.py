"""What `min_count` does to a table's memory and to the loss, on a long-tailed click log.

python benchmarks/admission.py [--counts 0 2 3 5] [--seed 0]

Each of 16 fields draws an id from a Zipf law. A hidden factorization machine, in which a rare id
matters as much as a common one, decides the chance of a click. One worker trains a model of that
form for one pass in lockstep, and scores new examples.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import paceline

Floats = NDArray[np.float32]
Ids = NDArray[np.uint64]

FIELDS, FACTORS, BATCH, HELD_OUT_BATCHES = 16, 8, 4096, 100
IDS_IN_FIELD = np.geomspace(100, 100_000_000, FIELDS)
SKEW = 1.1


def logits(rows: Floats) -> Floats:
    factors = rows[..., 1:]
    pairs = (np.square(factors.sum(1)) - np.square(factors).sum(1)).sum(1) / 2
    result: Floats = rows[..., 0].sum(1) + pairs - 1.5
    return result


def chances(rows: Floats) -> Floats:
    return 1 / (1 + np.exp(-logits(rows)))


def batch(random: np.random.Generator, seed: int) -> tuple[Ids, NDArray[np.bool_]]:
    spread = 1 - IDS_IN_FIELD ** (1 - SKEW)
    ranks = (1 - random.random((BATCH, FIELDS)) * spread) ** (1 / (1 - SKEW))
    ids = ranks.astype(np.uint64) * np.uint64(FIELDS) + np.arange(FIELDS, dtype=np.uint64)
    hidden = paceline.initial_rows("teacher", 1 + FACTORS, paceline.Normal(0.15, seed=seed), ids)
    hidden[..., 0] *= 2
    return ids, random.random(BATCH) < chances(hidden)


def train(options: dict[str, Any], steps: int, seed: int) -> tuple[int, int, float]:
    """Returns the rows, the table's bytes and the held-out log loss."""
    random = np.random.default_rng(seed)
    with paceline.local_cluster(mode="lockstep") as job, paceline.connect(job) as worker:
        optimizer = paceline.Adagrad(lr=0.1, initial_accumulator_value=1)
        init = paceline.Normal(0.01, seed=seed)
        table = worker.sparse("ids", 1 + FACTORS, optimizer=optimizer, init=init, **options)
        for _ in range(steps):
            ids, clicked = batch(random, seed)
            step = worker.begin()
            rows = step.read({table: ids})[table]
            slopes = rows.sum(1, keepdims=True) - rows
            slopes[..., 0] = 1
            step.push({table: (ids, (chances(rows) - clicked)[:, None, None] * slopes)})
        worker.close()
        with paceline.follow(job) as follower:
            model = follower.latest()
        losses = []
        for _ in range(HELD_OUT_BATCHES):
            ids, clicked = batch(random, seed)
            scores = logits(model.read({table: ids})[table])
            losses.append(np.logaddexp(0, np.where(clicked, -scores, scores)).mean())
        command = [
            Path(sys.executable).with_name("paceline"),
            "table",
            "list",
            "--json",
            f"--job={job}",
        ]
        (listed,) = json.loads(subprocess.check_output(command))["tables"]
        return listed["rows"], listed["bytes"], float(np.mean(losses))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--counts", type=int, nargs="+", default=[0, 2, 3, 5, 10])
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    tables = [{"min_count": count} for count in options.counts]
    with ProcessPoolExecutor() as pool:
        runs = list(pool.map(partial(train, steps=options.steps, seed=options.seed), tables))
    all_rows, all_bytes, best = runs[0]
    for count, (rows, size, loss) in zip(options.counts, runs, strict=True):
        print(
            f"min_count={count:<3} {rows:>9,} rows ({rows / all_rows:6.1%})"
            f" {size / 1e6:6.1f} MB ({size / all_bytes:6.1%})"
            f" log loss {loss:.5f} ({loss / best - 1:+.3%})"
        )


if __name__ == "__main__":
    main()
