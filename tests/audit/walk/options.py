"""The clients' use of table options: sizes, 16 bits, constraints, erasing and rounding.

Most of these tables get keys that name their step, so a version's keys say what it must hold.
"""

import hashlib
import random

import numpy as np
from calls import OPTIONS
from judge_options import (
    CLAMP,
    FLOOD,
    MAX_NORM,
    MAX_ROWS,
    OLD,
    PER_STEP,
    old_rows_of,
    step_id,
    warm_rows_of,
    weight,
)

import paceline

NOISY_KEYS = np.arange(300)
WIDTH = 64
TOWER = 8192
GONE_WIDTH = 16
CONSTRAINED = {"fenced": NOISY_KEYS[:40], "fenced_tower": None}
ROUNDED = ("rough", "rough_tower", "fenced", "churn", "warm")
# Each moves a weight by exactly its gradient, since no square adds to such an accumulator.
EXACT_OPTIMIZERS = (
    ("optimizer=SGD", "lr=1"),
    ("optimizer=Adagrad", f"lr={2**30}", f"initial_accumulator_value={2**60}"),
    ("optimizer=RowWiseAdagrad", f"lr={2**28}", f"initial_accumulator_value={2**56}"),
)
NOISY_OPTIMIZERS = (("optimizer=Adam",), ("optimizer=RMSprop",), ("optimizer=Adagrad",))
PATTERN = np.random.default_rng(0).normal(size=TOWER).astype(np.float32)


def declare(worker):
    exact = {"optimizer": paceline.SGD(lr=1.0), "age_aware": False}
    limits = {"clamp": CLAMP, "max_norm": MAX_NORM, "optimizer": paceline.Adam(0.3)}
    worker.sparse("sized", 1, max_rows=MAX_ROWS)
    worker.sparse("packed", 2, store_bf16=True)
    worker.sparse("gone", GONE_WIDTH)
    old = OLD + np.arange(OPTIONS.old_rows)
    worker.assign({"gone": (old, np.zeros((len(old), GONE_WIDTH)))})
    worker.sparse("flood", 1, max_rows=6 * FLOOD)
    worker.sparse("rough", WIDTH, **exact)
    worker.sparse("warm", WIDTH, **exact)
    worker.dense("rough_tower", TOWER, **exact)
    worker.sparse("fenced", WIDTH, average=0.9, **limits)
    worker.dense("fenced_tower", TOWER, shape=(TOWER // WIDTH, WIDTH), **limits)
    worker.sparse(
        "churn",
        8,
        optimizer=paceline.RowWiseAdagrad(0.1),
        init=paceline.Normal(0.1),
        max_rows=150,
        min_count=2,
        store_bf16=True,
        average=0.9,
    )


def rough_row(key):
    return PATTERN[int(key) % 997 :][:WIDTH]


def updates(lane, seq):
    name, noise = step_id(lane, seq), np.random.default_rng()
    own = name * PER_STEP + np.arange(PER_STEP)
    hot = np.minimum(noise.pareto(0.5, 30).astype(np.int64), len(NOISY_KEYS) - 1)
    pushed = {
        "sized": (own, np.ones(PER_STEP)),
        "packed": ([name], [[1, seq % 256]]),
        "gone": ([*own[:3], *old_rows_of(name, OPTIONS.old_rows)], np.ones((7, GONE_WIDTH))),
        "rough": ([name], -rough_row(name)[None]),
        "rough_tower": -PATTERN,
        "fenced": (hot, noise.normal(size=(len(hot), WIDTH))),
        "fenced_tower": noise.normal(size=TOWER),
        "churn": (noise.integers(300, size=30), noise.normal(size=(30, 8))),
    }
    if len(warm := warm_rows_of(name, OPTIONS.warm_rows)):
        pushed["warm"] = warm, np.full((len(warm), WIDTH), -1, np.float32)
    if random.random() < 0.004:
        pushed["flood"] = name * FLOOD + np.arange(FLOOD), np.ones(FLOOD)
    return pushed


def extremes(read):
    """The lowest weight, the highest, and the greatest norm."""
    rows = np.concatenate([read[name].reshape(-1, WIDTH) for name in CONSTRAINED])
    return [float(it) for it in (rows.min(), rows.max(), np.linalg.norm(rows, axis=1).max())]


def summary(model, **wait):
    """What the judge needs of one whole version."""
    sparse = ("sized", "packed", "gone", "flood", "rough", "fenced", "churn", "warm")
    keys = {name: model.keys(name, **wait) for name in sparse}
    read = model.read(keys | {"rough_tower": None, "fenced_tower": None}, **wait)
    digests = {
        name: hashlib.sha1(values.tobytes() + bytes(keys.get(name, b""))).hexdigest()[:12]
        for name, values in read.items()
    }
    wanted = np.array([rough_row(key) for key in keys["rough"]]).reshape(-1, WIDTH)
    errors = np.linalg.norm(read["rough"] - wanted, axis=1) / np.linalg.norm(wanted, axis=1)
    tower = read["rough_tower"].astype(np.float64)
    steps = tower @ PATTERN / (PATTERN @ PATTERN)
    packed = np.stack([np.ones(len(keys["packed"])), keys["packed"] % 256], axis=1)
    is_old = keys["gone"] >= OLD
    old_keys, old = keys["gone"][is_old].astype(np.int64), read["gone"][is_old]
    keys["gone"] = keys["gone"][~is_old]
    odd = [name for name in ("sized", "flood") if (read[name] != 1).any()]
    odd += ["gone"] * bool((read["gone"][~is_old] != 1).any() or (old != old[:, :1]).any())
    odd += ["packed"] * bool((read["packed"] != packed).any())
    odd += ["churn"] * bool((read["churn"].view(np.uint32) & 0xFFFF).any())
    warm = np.rint(read["warm"].mean(axis=1)).astype(np.int64)
    noise = np.abs(read["warm"] - warm[:, None]).max(initial=0)
    floods, counts = np.unique(keys["flood"] // FLOOD, return_counts=True)
    return {
        **{name: keys[name].tolist() for name in ("sized", "packed", "gone", "rough")},
        "floods": list(zip(floods.tolist(), counts.tolist(), strict=True)),
        "old": [len(old), int(weight(old_keys) @ old[:, 0].astype(np.int64))],
        "warm": [int(weight(keys["warm"].astype(np.int64)) @ warm), float(noise)],
        "churn": len(keys["churn"]),
        "errors": [float(f"{error:.2g}") for error in errors],
        "tower": [float(steps), float(np.abs(tower - steps * PATTERN).max())],
        "extremes": extremes(read),
        "odd": odd,
        "digests": digests,
    }
