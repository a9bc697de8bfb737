"""What 0.10.0 adds to format3.py's tables and commands. Change none of its effects.

The early chapter comes before a reshard, and the late one is in the rounds after it.
"""

import os
from pathlib import Path

import numpy as np
from story import DIM, KEYS, SIZE, numbers, run, status

import paceline

CHAPTERS = "early", "late"
# The job stores whole paths, and these lead to the working folder on any machine.
HERE = Path("/proc/self/cwd")
ERASED = KEYS[[1, -1]]
MAX_ROWS = 24

FIRST = {
    "clamped": {"optimizer": paceline.Adagrad(lr=0.5), "clamp": (-0.25, None)},
    "normed": {"optimizer": paceline.SGD(lr=1), "max_norm": 0.75},
    "constrained_later": {"optimizer": paceline.SGD(lr=1)},
    "kept_state": {"optimizer": paceline.Adam(lr=0.05, betas=(0.8, 0.9))},
    "reset_state": {"optimizer": paceline.Adagrad(lr=0.2)},
}
REPLACED = {
    "kept_state": paceline.Adam(lr=0.05, betas=(0.8, 0.5)),
    "reset_state": paceline.Adam(lr=0.1),
}


def declare(worker, chapter):
    for name, options in FIRST.items():
        worker.dense(f"{chapter}.{name}.dense", SIZE, shape=(1, SIZE), **options)
        worker.sparse(f"{chapter}.{name}.sparse", DIM, **options)
    worker.sparse(f"{chapter}.erased", DIM, optimizer=paceline.Adagrad(lr=0.2))
    worker.sparse(f"{chapter}.bounded", 1, max_rows=MAX_ROWS)
    worker.sparse(f"{chapter}.half", 1, optimizer=paceline.SGD(lr=1, momentum=0.5), store_bf16=True)


def train(worker, chapter, seeds):
    """Rows of "bounded" that come once evict each other. No weight of "half" needs rounding."""
    for seed in seeds:
        rows = KEYS, numbers(seed, len(KEYS), DIM)
        met = np.append(np.arange(4), 10 + 20 * seed + np.arange(20))
        updates = {"erased": rows, "bounded": (met, np.ones(24)), "half": (KEYS, [16] * len(KEYS))}
        for name in FIRST:
            updates |= {f"{name}.dense": numbers(seed, SIZE), f"{name}.sparse": rows}
        step = worker.begin(timeout=60)
        step.push({f"{chapter}.{name}": it for name, it in updates.items()}, examples=2).wait(60)


def write_day(day):
    (folder := Path(f"data/day={day}")).mkdir(parents=True)
    (folder / "rows.txt").write_text("".join(f"{10 * day + row}\n" for row in range(4)))
    os.utime(folder / "rows.txt", (0, 0))  # Or a pass would wait for it to rest.


def train_days(worker, chapter):
    trained = []
    for step, lines in worker.steps(paceline.FilePass(chapter, HERE / "data", 4), timeout=60):
        step.push(examples=len(lines)).wait(60)
        trained += lines
    return sorted(trained)


def tell(job, chapter):
    """Its pass has trained day 0, and excludes day 1, which has not come yet."""
    with paceline.connect(job, name="w") as worker:
        declare(worker, chapter)
        train(worker, chapter, [0])
        paceline.set_table(f"{chapter}.constrained_later.dense", job, clamp=(-0.5, 0.5))
        paceline.set_table(f"{chapter}.constrained_later.sparse", job, max_norm=0.75)
        run(job, "table", "set", f"{chapter}.kept_state.dense", "beta2=0.5")
        paceline.set_table(
            f"{chapter}.reset_state.dense", job, optimizer=REPLACED["reset_state"], reset_state=True
        )
        for name, how in {"kept_state": "keep_state", "reset_state": "reset_state"}.items():
            table = f"{chapter}.{name}.sparse"
            worker.sparse(table, DIM, optimizer=REPLACED[name], replace_optimizer=how)
        train(worker, chapter, [1])
        worker.erase(f"{chapter}.erased", ERASED)
        train_days(worker, chapter)
    paceline.exclude(chapter, HERE / "data/day=1", job, unseen=True)


def contents(model, tables):
    """Of a snapshot or an export: each table's options, keys and weights."""
    found = {}
    for name, table in tables.items():
        if name.startswith(CHAPTERS):
            keys = np.sort(model.keys(name)) if table.dim else None
            weights = model.read({name: keys})[name].ravel().tolist()
            limits = [table.max_rows, table.store_bf16, table.max_norm, *(table.clamp or ())]
            found[name] = {
                "options": [*limits, type(table.optimizer).__name__, table.lr],
                "keys": None if keys is None else keys.tolist(),
                "weights": weights,
            }
    return found


def contents_of_job(job):
    with paceline.observe(job) as observer, observer.snapshot() as snapshot:
        return contents(snapshot, observer.tables())


def promoted(job):
    return {key: status(job)["promoted"][key] for key in ("version", "path")}


def go_on(job):
    """What comes of it depends on optimizer state, constraints, the rows' ages and exclusions."""
    results = {}
    with paceline.connect(job, name="w", timeout=60) as worker:
        for chapter in CHAPTERS:
            train(worker, chapter, [2, 3])
            results[chapter] = train_days(worker, chapter)
    return results | {"tables": contents_of_job(job)}
