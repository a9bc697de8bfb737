"""What format3.py lacks of the formats of 0.8.0. Change none of its effects either."""

import format3
import numpy as np
from format3 import CHAPTERS, SHAPE, UNDONE
from format3 import weights as weights
from format3 import write_files as write_files
from story import DIM, KEYS, numbers, run

import paceline

ROW_WISE = {"optimizer": paceline.RowWiseAdagrad(lr=0.2), "init": paceline.Normal(0.3)}
# How those "by shard" train depends on the number of shards.
ROWS = {
    "packed": {"store_bf16": True},
    "packed adam": {"store_bf16": True, "optimizer": paceline.Adam(lr=0.05), "average": 0.9},
    "whitened by shard": {"optimizer": paceline.WhitenedAdagrad(lr=0.2)},
    "sized by shard": {"max_rows": 5, **ROW_WISE},
    "packed and sized by shard": {"max_rows": 4, "store_bf16": True, "min_count": 2, **ROW_WISE},
}
# Its rounding depends on the job's members and versions, so no two jobs have the same.
ROUNDED = "8 bits"


def declare(worker, chapter):
    for name, options in ROWS.items():
        worker.sparse(f"{chapter}.{name}", DIM, **options)
    shampoo = paceline.KLShampoo(lr=0.05, block=4)
    worker.dense(f"{chapter}.kl", np.prod(SHAPE), shape=SHAPE, optimizer=shampoo)


def train(worker, chapter, seeds):
    """Each step has two of the keys, so the rows differ in age."""
    for seed in seeds:
        rows = np.roll(KEYS, seed)[:2], numbers(seed, 2, DIM)
        updates = {f"{chapter}.{name}": rows for name in ROWS}
        updates[f"{chapter}.kl"] = numbers(seed, *SHAPE).ravel()
        worker.begin(timeout=60).push(updates, examples=2).wait(60)


def push_rounded(worker, chapter):
    """Small keys are packed in the log, and hashes are not."""
    table = worker.sparse(f"{chapter}.{ROUNDED}", 8, optimizer=paceline.Adagrad(lr=0.2))
    worker.set_bits(table, 8)
    for seed, keys in enumerate([KEYS, np.arange(40)]):
        worker.begin(timeout=60).push({table: (keys, numbers(seed, len(keys), 8))}).wait(60)


def tell(job, chapter):
    format3.tell(job, chapter)
    with paceline.connect(job, name=chapter) as worker:
        declare(worker, chapter)
        train(worker, chapter, range(6))
        run(job, "table", "set", f"{chapter}.sized by shard", "max_rows=4")
        push_rounded(worker, chapter)


def go_on(job):
    results = format3.go_on(job)
    for chapter in (*CHAPTERS, UNDONE):
        with paceline.connect(job, name=chapter, timeout=60) as worker:
            declare(worker, chapter)
            train(worker, chapter, range(6, 9))
    results["weights"] |= {f"{name} finally": values for name, values in weights(job).items()}
    results["weights"] = {
        name: it for name, it in results["weights"].items() if ROUNDED not in name
    }
    return results
