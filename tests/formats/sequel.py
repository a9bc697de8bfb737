"""What story.py lacks of the formats that came after 0.1.0. Change none of its effects either.

Each chapter stores one of everything under its own name, so that the recorder can put one in a
snapshot and another in the rounds after it.
"""

from itertools import islice
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import story
import torch
from story import DIM, KEYS, SIZE, numbers, run

import paceline
import paceline.torch as pt

CHAPTERS = "restored", "early", "late"
UNDONE = "undone"
DEPARTED = 4  # More than the recorder's `departed_kept`, so that some move to the reserved table.
# The early chapter's rows are there when the recording ends, and expire as it goes on.
ALTERED = "clip=0.25", "min_count=2", "expire_after=50"

TABLES = {
    "adamw": {"optimizer": paceline.AdamW(lr=0.05, weight_decay=0.2)},
    "amsgrad": {"optimizer": paceline.Adam(lr=0.05, betas=(0.8, 0.5), amsgrad=True)},
    "momentum": {"optimizer": paceline.SGD(lr=0.1, momentum=0.8, dampening=0.25)},
    "nesterov": {"optimizer": paceline.SGD(lr=0.1, momentum=0.7, nesterov=True), "bf16": True},
    "rmsprop": {"optimizer": paceline.RMSprop(lr=0.05, alpha=0.8)},
    "centered": {"optimizer": paceline.RMSprop(lr=0.05, momentum=0.6, centered=True)},
    "lr_decay": {"optimizer": paceline.Adagrad(lr=0.2, lr_decay=0.3)},
}


def write_files(folder):
    folder.mkdir()
    for first in (0, 20):
        rows = range(first, first + 20)
        (folder / f"{first}.txt").write_text("".join(f"{row}\n" for row in ["row", *rows]))
        table = pyarrow.table({"row": list(rows)})
        pyarrow.parquet.write_table(table, folder / f"{first}.parquet", row_group_size=8)


def declare(worker, chapter):
    """Gives "altered" the options that it was made with, as a user's script would."""
    for name, options in TABLES.items():
        worker.dense(f"{chapter}.{name}.dense", SIZE, **options)
        worker.sparse(f"{chapter}.{name}.sparse", DIM, **options)
    worker.sparse(f"{chapter}.sparse_adam", DIM, optimizer=paceline.SparseAdam(lr=0.1, eps=0.01))
    worker.dense(f"{chapter}.mean", 6, shape=(2, 3), optimizer=paceline.Mean())
    worker.sparse(f"{chapter}.rare", 1, min_count=3)
    worker.sparse(f"{chapter}.altered", 1, optimizer=paceline.SGD(lr=1))


def train(worker, chapter, seeds):
    """Each step meets one more key of "rare", so some always wait to be admitted."""
    for seed in seeds:
        keys = KEYS[seed % 3 :]
        rows = keys, numbers(seed, len(keys), DIM)
        met = np.arange(seed + 1), np.ones(seed + 1)
        updates = {"sparse_adam": rows, "mean": numbers(seed, 6), "rare": met, "altered": met}
        for name in TABLES:
            updates |= {f"{name}.dense": numbers(seed, SIZE), f"{name}.sparse": rows}
        step = worker.begin(timeout=60)
        step.push(
            {f"{chapter}.{name}": update for name, update in updates.items()},
            examples=2,
            lr_scale={f"{chapter}.adamw.dense": 0.5},
            momentum={f"{chapter}.momentum.sparse": 0.4},
        ).wait(60)


def train_module(worker):
    """Goes on after the recorded chapters, of two steps each. Returns the rate that it ends with.

    They have kept their scheduler's position in a table, which is no longer read.
    """
    model = torch.nn.ModuleDict({"norm": torch.nn.BatchNorm1d(2)})
    sgd = torch.optim.SGD(model.parameters(), lr=1, momentum=0.5)
    schedule = torch.optim.lr_scheduler.LambdaLR(sgd, lambda at: 0.5 ** (2 * len(CHAPTERS) + at))
    optimizer = pt.Optimizer(sgd, model, worker, scheduler=schedule, run="going on")
    for batch in optimizer.steps(torch.arange(16.0).reshape(2, 4, 2)):
        optimizer.zero_grad()
        model.norm(batch)
        model.norm.bias.sum().backward()  # Exact on any CPU.
        optimizer.step()
        schedule.step()
    return schedule.get_last_lr()


def train_whole_pass(worker, chapter):
    """Returns how many steps it took."""
    # Up to 0.7.0 it was stored with no fingerprint.
    shared = paceline.Pass(f"{chapter}.finished", 4, batch=2, fingerprint="four items")
    steps = worker.steps(shared, timeout=60)
    return len([step.push(examples=len(items)).wait(60) for step, items in steps])


def train_passes(worker, job, chapter, steps=None):
    """Returns what each pass gave. The files have moved since the recording."""
    files = Path(job).parent / "files"
    passes = {
        paceline.Pass(
            f"{chapter}.shuffled", 20, 5, fingerprint="data", shuffle=3
        ): np.ndarray.tolist,
        paceline.FilePass(f"{chapter}.text", files / "*.txt", 5, header=True, shuffle=4): list,
        paceline.FilePass(f"{chapter}.parquet", files / "*.parquet", 5, shuffle=5): (
            lambda table: table["row"].to_pylist()
        ),
    }
    trained = {}
    for each, examples in passes.items():
        trained[each.name] = []
        for step, batch in islice(worker.steps(each, timeout=60), steps):
            step.push(examples=len(batch)).wait(60)
            trained[each.name] += examples(batch)
    return {name: sorted(examples) for name, examples in trained.items()}


def tell(job, chapter, train_module):
    for number in range(DEPARTED):
        with paceline.connect(job, name=f"{chapter}{number}") as worker:
            worker.begin().push(cursor=f"{chapter} {number}".encode()).wait(60)
    with paceline.connect(job, name=chapter) as worker:
        train_whole_pass(worker, chapter)
        for name in (f"{chapter}.dropped", f"{chapter}.reborn"):
            worker.sparse(name, 2, values=(KEYS, numbers(3, len(KEYS), 2)))
        declare(worker, chapter)
        train(worker, chapter, range(2))
        run(job, "table", "drop", f"{chapter}.dropped")
        run(job, "table", "drop", f"{chapter}.reborn")
        run(job, "table", "set", f"{chapter}.altered", *ALTERED)
        worker.sparse(f"{chapter}.reborn", 1)
        worker.assign({f"{chapter}.reborn": ([2], [[7.0]])})
        train(worker, chapter, range(2, 5))
        train_module(worker)
        train_passes(worker, job, chapter, steps=2)


def weights(job):
    """Of every table that there is, so that a dropped one would show."""
    keys = np.concatenate([np.arange(10, dtype=np.uint64), KEYS[-2:]])
    with paceline.observe(job) as observer:
        tables = observer.tables()
        queries = {
            name: keys if it.dim else None for name, it in tables.items() if name != "ballast"
        }
        read = observer.read(queries, timeout=60)
    return {name: read[name].ravel().tolist() for name in queries} | story.weights(job)


def go_on(job, train_module=train_module):
    results = story.go_on(job)
    chapters = *CHAPTERS, UNDONE
    with paceline.connect(job, name="w", timeout=60) as worker:
        for chapter in chapters:
            declare(worker, chapter)
            train(worker, chapter, range(5, 7))
        results["scheduled rate"] = train_module(worker)
    results["weights"] |= {f"{name} at the end": values for name, values in weights(job).items()}
    for chapter in chapters:
        for number in range(DEPARTED):
            with paceline.connect(job, name=f"{chapter}{number}", timeout=60) as worker:
                results[f"{chapter}{number}'s cursor"] = repr(worker.cursor)
        with paceline.connect(job, name=chapter, timeout=60) as worker:
            results[f"{chapter}.finished"] = train_whole_pass(worker, chapter)
            results |= train_passes(worker, job, chapter)
    return results
