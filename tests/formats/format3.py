"""What sequel.py lacks of the formats of 0.3.0. Change none of its effects either."""

import gzip
from itertools import islice
from pathlib import Path

import numpy as np
import sequel
import torch
from sequel import CHAPTERS, UNDONE
from story import DIM, KEYS, SIZE, numbers

import paceline
import paceline.torch as pt

SHAPE = 5, 7  # Its last blocks are narrow.
ROWS = {
    "raw": {"optimizer": paceline.Adam(lr=0.05, raw=0.25)},
    "summed": {"optimizer": paceline.Adagrad(lr=0.2, summed_accumulator=0.5), "reduce": "mean"},
    "averaged": {"optimizer": paceline.SGD(lr=0.1), "init": paceline.Constant(1), "average": 0.99},
}


class Model(torch.nn.Module):
    """It has a parameter, statistics, a buffer that no float holds, and extra state."""

    def __init__(self):
        super().__init__()
        self.norm = torch.nn.BatchNorm1d(2)
        self.register_buffer("hash", torch.tensor([2**62 + 1]))
        self.notes = []

    def get_extra_state(self):
        return self.notes

    def set_extra_state(self, notes):
        self.notes = notes


def write_files(folder):
    sequel.write_files(folder)
    (folder / "good.log").write_text("".join(f"{row}\n" for row in range(23)))
    (folder / "damaged.log.gz").write_bytes(gzip.compress(b"row\n" * 50)[:-9])


def declare(worker, chapter):
    for name, options in ROWS.items():
        worker.dense(f"{chapter}.{name}.dense", SIZE, **options)
        worker.sparse(f"{chapter}.{name}.sparse", DIM, **options)
    shampoo = paceline.Shampoo(lr=0.05, block=4, raw=0.125)
    worker.dense(f"{chapter}.shampoo", np.prod(SHAPE), shape=SHAPE, optimizer=shampoo, average=0.9)


def updates_of(chapter, seed):
    keys = KEYS[seed % 3 :]
    updates = {f"{chapter}.shampoo": numbers(seed, *SHAPE).ravel() * (1 if seed % 3 else 16)}
    for name in ROWS:
        updates[f"{chapter}.{name}.dense"] = numbers(seed, SIZE)
        updates[f"{chapter}.{name}.sparse"] = keys, numbers(seed, len(keys), DIM)
    return updates


def train(worker, chapter, seeds, limits=None):
    """Shampoo always has roots that are yet to take effect. Every third step is clipped."""
    for seed in seeds:
        limit = next(limits) if limits else "auto"
        step = worker.begin(timeout=60)
        step.push(updates_of(chapter, seed), examples=2, clip_norm=limit).wait(60)


def later_limits():
    """For go_on: "auto" until it has cut a spike, by the running norm that the job has stored.

    It would let the next spikes pass, so they get the limits that it gave up to release 0.10.0.
    """
    told, later = [*range(7)] * len(CHAPTERS), [*range(7, 13)] * (len(CHAPTERS) + 1)
    running, has_cut = 0, False
    for clock, seed in enumerate(told + later):
        squares = sum(
            np.square(it[1] if isinstance(it, tuple) else it, dtype=float).sum()
            / (4 if ".summed." in name else 1)
            for name, it in updates_of("", seed).items()
        )
        limit = 2 * running or np.inf
        if clock >= len(told):
            yield limit if has_cut and squares > limit**2 else "auto"
            has_cut = has_cut or squares > limit**2
        running += (min(squares**0.5, limit) - running) / min(clock + 1, 20)


def train_module(worker):
    """Trains the job's next epoch, and returns all that the script then holds."""
    try:
        return train_epoch(worker, "", 0, {"epochs": []})
    except paceline.InvalidArgument as old:  # It has the epochs of a release up to 0.9.0.
        return train_epoch(worker, "the rest", old.finished, old.state)


def train_epoch(worker, run, first, state):
    model = Model()
    sgd = torch.optim.SGD(model.parameters(), lr=1, momentum=0.5)
    optimizer = pt.Optimizer(sgd, model, worker, run=run)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    optimizer.param_groups[0]["lr"] *= 0.25**first
    trained = False
    for epoch in (first + it for it in optimizer.epochs("days", 100, state)):
        if trained:
            break
        day = paceline.Pass(f"day {epoch}", 8, 4, fingerprint="rows")
        for items in optimizer.steps(day, scheduler=schedule):
            optimizer.zero_grad()
            model.norm(torch.arange(16.0).reshape(8, 2)[items])
            model.norm.bias.sum().backward()  # Exact on any CPU.
            optimizer.step()
        with optimizer.editing(f"notes of day {epoch}"):  # Up to 0.7.0 each step made half of it.
            model.hash += 6
            model.notes = [*model.notes, epoch, epoch]
        state["epochs"], trained = [*state["epochs"], epoch], True
    return [schedule.get_last_lr(), state, model.hash.tolist(), model.notes]


def train_logs(worker, job, chapter, steps=None):
    """A pass that has set a file aside, and leaves out its last lines."""
    files = Path(job).parent / "files" / "*.log*"
    logs = paceline.FilePass(f"{chapter}.logs", files, 5, drop_last=True)
    trained = []
    for step, lines in islice(worker.steps(logs, timeout=60), steps):
        step.push(examples=len(lines)).wait(60)
        trained += lines
    return sorted(trained)


def tell(job, chapter):
    sequel.tell(job, chapter, train_module)
    with paceline.connect(job, name=chapter) as worker:
        declare(worker, chapter)
        train(worker, chapter, range(7))
        train_logs(worker, job, chapter, steps=2)


def averages(job):
    with paceline.observe(job) as observer, observer.snapshot() as snapshot:
        tables = observer.tables()
        queries = {
            name: KEYS if table.dim else None
            for name, table in tables.items()
            if ".averaged." in name or name.endswith(".shampoo")
        }
        read = snapshot.read(queries, averaged=True, timeout=60)
    return {f"{name}'s average": read[name].ravel().tolist() for name in queries}


def weights(job):
    return sequel.weights(job) | averages(job)


def go_on(job):
    results = sequel.go_on(job, train_module)
    limits = later_limits()
    for chapter in (*CHAPTERS, UNDONE):
        with paceline.connect(job, name=chapter, timeout=60) as worker:
            declare(worker, chapter)
            train(worker, chapter, range(7, 13), limits)
            results[f"{chapter}.logs"] = train_logs(worker, job, chapter)
    results["weights"] |= {f"{name} at last": values for name, values in weights(job).items()}
    return results
