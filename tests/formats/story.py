"""The training that `record.py` stores and tests/python/test_formats.py carries on.

The archives hold what these functions gave, so change none of their effects.
"""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np

import paceline

KEYS = np.array([1, 2, 3, 4, 2**40, 2**64 - 1], np.uint64)
UNWRITTEN = np.array([5, 2**63], np.uint64)
DIM = 3
SIZE = 7
PASS_ITEMS = 40

TABLES = {
    "add": {},
    "sgd": {"optimizer": paceline.SGD(lr=0.1), "init": paceline.Constant(0.5)},
    "decay": {"optimizer": paceline.SGD(lr=0.1, weight_decay=0.05, clip=0.7), "reduce": "mean"},
    "adagrad": {
        "optimizer": paceline.Adagrad(lr=0.2, initial_accumulator_value=0.1),
        "init": paceline.Normal(0.3, seed=7),
    },
    "rowwise": {
        "optimizer": paceline.RowWiseAdagrad(lr=0.2),
        "init": paceline.Uniform(-1, 2, seed=9),
    },
    "adam": {"optimizer": paceline.Adam(lr=0.05, betas=(0.8, 0.9)), "age_aware": False},
    "ftrl": {"optimizer": paceline.FTRL(lr=0.3, l1=0.1, l2=0.2)},
    "bf16": {"optimizer": paceline.Adam(lr=0.1), "bf16": True},
}


def run(job, *arguments):
    command = [Path(sys.executable).with_name("paceline"), *map(str, arguments), "--job", job]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def numbers(seed, *shape):
    """Multiples of 1/1024 in [-1, 1), which no release of NumPy can change."""
    places = np.arange(np.prod(shape)).reshape(shape)
    return np.float32((places * 389 + seed * 613) % 2048 / 1024 - 1)


def declare(worker):
    for name, options in TABLES.items():
        worker.dense(f"{name}.dense", SIZE, **options)
        worker.sparse(f"{name}.sparse", DIM, **options)
    worker.dense("given.dense", SIZE, values=numbers(1, SIZE))
    worker.sparse("given.sparse", DIM, values=(KEYS[:2], numbers(2, 2, DIM)))
    worker.sparse(
        "expiring", 1, optimizer=paceline.Adagrad(lr=1), init=paceline.Constant(9), expire_after=12
    )
    worker.sparse("seen", 1)


def train(worker, seeds):
    """Each step leaves some rows out, and gives one row of "expiring" its only push."""
    for seed in seeds:
        keys = KEYS[seed % 3 :]
        updates = {"expiring": ([seed], [[1.0]])}
        for name in [*TABLES, "given"]:
            updates[f"{name}.dense"] = numbers(seed, SIZE)
            updates[f"{name}.sparse"] = (keys, numbers(seed, len(keys), DIM))
        step = worker.begin(timeout=60)
        step.read({"adam.dense": None}, timeout=60)
        step.push(updates, examples=4 + seed % 2, cursor=b"after %d" % seed).wait(60)


def train_pass(worker, name, steps=None, fingerprint=None):
    """Returns the items that it trained."""
    trained = []
    shared = paceline.Pass(name, PASS_ITEMS, batch=5, fingerprint=fingerprint)
    for step, items in worker.steps(shared, timeout=60):
        step.push({"seen": (items, np.ones(len(items)))}, examples=len(items)).wait(60)
        trained += items.tolist()
        if len(trained) == 5 * (steps or PASS_ITEMS):
            break
    return trained


def half_mark(job):
    """The fingerprint of the pass "half". Up to 0.8.0 it was stored with none."""
    file = Path(job).parent / "files/fingerprint"
    return file.read_text() if file.exists() else None


def weights(job):
    queries = {"expiring": np.arange(60), "seen": np.arange(PASS_ITEMS)}
    for name in [*TABLES, "given"]:
        queries[f"{name}.dense"] = None
        queries[f"{name}.sparse"] = np.concatenate([KEYS, UNWRITTEN])
    with paceline.observe(job) as observer:
        read = observer.read(queries, timeout=60)
    return {name: read[name].ravel().tolist() for name in queries}


def status(job):
    return json.loads(run(job, "status", "--json"))


def go_on(job):
    """Trains on. What comes of that depends on optimizer state, rates and the rows' ages."""
    results = {}
    with paceline.connect(job, name="other", timeout=60) as worker:
        results["other's cursor"] = worker.cursor.decode()
    with paceline.connect(job, name="w", timeout=60) as worker:
        results["cursor"] = worker.cursor.decode()
        train(worker, range(40, 46))
        results["weights"] = weights(job)
        results["finished pass"] = train_pass(worker, "finished", fingerprint="stored with none")
        results["half pass"] = sorted(train_pass(worker, "half", fingerprint=half_mark(job)))
    after = status(job)
    results["seen"] = weights(job)["seen"]
    results["bound"] = after["bound"]
    results["rates"] = {table["name"]: table["lr"] for table in after["tables"]}
    return results
