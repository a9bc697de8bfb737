"""What the tests of starts, edits and epochs share."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import torch
from torch import nn

import paceline
import paceline.torch as pt

ROWS = 12


class Crash(Exception):
    pass


class Tally(nn.Module):
    """At a rate of 1, each item of a batch adds 1 to its row, and each step 1 to `steps`.

    No step changes `mark`.
    """

    def __init__(self, first=0.0, rows=ROWS):
        super().__init__()
        self.rows = nn.Embedding(rows, 1)
        self.steps = nn.Parameter(torch.zeros(1))
        self.mark = nn.Parameter(torch.full((4,), float(first)), requires_grad=False)
        nn.init.constant_(self.rows.weight, first)

    def forward(self, ids):
        return -self.rows(torch.as_tensor(ids)).sum() - self.steps.sum()


def wrap(worker, model=None, lr=1.0, **options):
    model = pt.convert(Tally() if model is None else model)
    inner = torch.optim.SGD(model.parameters(), lr)
    return model, pt.Optimizer(inner, model, worker, reduction="sum", age_aware=False, **options)


@contextlib.contextmanager
def launch(job, model=None, name=None, **options):
    """A Crash ends it."""
    with contextlib.suppress(Crash), paceline.connect(job, name) as worker:
        yield wrap(worker, model, **options)


def items(name, batch=2, **options):
    return paceline.Pass(name, ROWS, batch, fingerprint="the items", **options)


def share_of(rank, workers=2):
    return torch.arange(ROWS)[rank::workers].split(2)


class Stateful:
    """Batches that go on where they were."""

    def __init__(self, batches):
        self.batches, self.position = list(batches), 0

    def __iter__(self):
        while self.position < len(self.batches):
            self.position += 1
            yield self.batches[self.position - 1]

    def state_dict(self):
        return {"position": self.position}

    def load_state_dict(self, state):
        self.position = state["position"]


def train(model, optimizer, batches, crash_at=None, **options):
    for index, batch in enumerate(optimizer.steps(batches, **options)):
        if index == crash_at:
            optimizer.ticket and optimizer.ticket.wait()
            raise Crash
        optimizer.backward(model(batch), len(batch))
        optimizer.step()


def write_log(path, text):
    """A pass takes an old file at once."""
    path.write_text(text)
    os.utime(path, (0, 0))


def halve(model):
    with torch.no_grad():
        model.rows.weight.mul_(0.5)


def rows_of(model):
    return model.rows.weight.flatten().tolist()


def in_job(job, table="rows.weight"):
    keys = range(ROWS) if table == "rows.weight" else None
    return paceline.observe(job).read({table: keys})[table].ravel().tolist()


def in_threads(*functions):
    with ThreadPoolExecutor(len(functions)) as pool:
        return [future.result() for future in list(map(pool.submit, functions))]


def on_ranks(job, script, count=2, **options):
    """Runs script(model, optimizer, rank) in threads, once every rank has its optimizer."""
    workers = [paceline.connect(job, f"w{rank}") for rank in range(count)]
    made = [wrap(worker, rank=rank, **options) for rank, worker in enumerate(workers)]

    def run(rank):
        with workers[rank]:
            return script(*made[rank], rank)

    return in_threads(*(partial(run, rank) for rank in range(count)))


def until(is_true):
    deadline = time.monotonic() + 120
    while not is_true():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def until_awaited(job, name):
    until(lambda: f"{name} to reach" in paceline.status(job)["waiting_for"])


def roll_back(job, checkpoint, *workers):
    before = [it.rolled_back_at for it in workers]
    paceline.restore(checkpoint, job, replace=True)
    until(lambda: all(it.rolled_back_at > was for it, was in zip(workers, before, strict=True)))
