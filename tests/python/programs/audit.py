"""The record of which round saved which batches, and of every file that the script saved.

Each push gets a number. A file says what batches the script had for it, and the push itself adds 1
to that number's row of a table. So the job's own state tells which pushes count, whatever was
killed, dropped or rolled back.
"""

import itertools
import json
import time
from collections import defaultdict
from typing import NamedTuple

import numpy as np
import torch

import paceline
from paceline._packed import Packed, Values

TABLE = "audit"


class Push(NamedTuple):
    number: int
    clock: int
    rank: int
    loop: int  # Its statement's index.
    batches: list  # Each a list of items.
    rate: float  # Of the first group, as the script saw it.
    misuse: str | None  # What its launch had changed.
    follows: list | None  # Outside lockstep: the pushes that the job had as its loop began here.


def as_trained(program, pushes):
    """The program of the launch that last trained these. A new loop may have another limit."""
    return program.as_relaunched(pushes[-1].misuse if pushes else None)


class File(NamedTuple):
    name: str
    rank: int
    weights: dict


class Audit:
    """Of one process."""

    def __init__(self, program, launch):
        self._launch, self._batches = launch, []
        self._observer = None if program.mode == "lockstep" else paceline.observe(launch.job)
        self._loop = self._follows = self._rate = None
        self._numbers = itertools.count(launch.seed * 10_000)

    def declare(self, worker):
        worker.sparse(TABLE, 1)

    def note_start(self, seed):
        """This process offers the job the weights of that seed."""
        self._append("starts", seed)

    def note_batch(self, loop, items, optimizer):
        if self._observer and loop.index != self._loop:
            counts = _counts(self._observer, _pushes(self._launch.folder))
            self._follows = [push.number for push, count in counts if count]
        self._loop, self._rate = loop.index, optimizer.param_groups[0]["lr"]
        self._batches.append(items.tolist())

    def note_file(self, name, weights):
        """A kill leaves no half of one, and a second writing does not replace the first."""
        path = self._launch.folder / f"file {time.monotonic_ns():020} {self._launch.seed}"
        torch.save((name, self._launch.rank, weights), path)
        path.rename(path.with_suffix(".saved"))

    def install(self):
        begin, push = paceline.Step.__init__, paceline.Step.push

        def beginning(step, *arguments):
            self._batches = []
            begin(step, *arguments)

        def pushing(step, updates=None, **options):
            if self._batches:
                number = next(self._numbers)
                work = self._loop, self._batches, self._rate, self._launch.misuse
                record = Push(number, step.clock, self._launch.rank, *work, self._follows)
                self._append("pushes", record)
                updates = _with_row(updates, number)
            return push(step, updates, **options)

        paceline.Step.__init__, paceline.Step.push = beginning, pushing

    def _append(self, name, record):
        with open(self._launch.folder / name, "a") as file:
            file.write(json.dumps(record) + "\n")


def _with_row(updates, number):
    keys, one = np.int64([number]), np.float32([1])
    if not isinstance(updates, Packed):
        return {**(updates or {}), TABLE: (keys, one)}
    values = [*updates.values, Values(one.ctypes.data, 1, 1, one)]
    return Packed.join([updates, Packed.of([TABLE], [keys])])._replace(values=values)


def _records(path):
    """Another process may be amid the last line."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def _pushes(folder):
    return [Push(*it) for it in _records(folder / "pushes")]


def _counts(reader, pushes):
    """Each push, with how often the job has saved it."""
    if not pushes:
        return []
    counts = reader.read({TABLE: np.int64([it.number for it in pushes])})[TABLE]
    return zip(pushes, counts.ravel(), strict=True)


def last_push_time(folder):
    path = folder / "pushes"
    return path.stat().st_mtime if path.exists() else 0


def saved_pushes(job, folder):
    pushes = _pushes(folder)
    with paceline.observe(job) as observer:
        return {push.number for push, count in _counts(observer, pushes) if count}


def offered_starts(folder):
    return sorted(set(_records(folder / "starts")))


def saved_files(folder):
    """In the order of their writing."""
    return [File(*torch.load(path)) for path in sorted(folder.glob("file *.saved"))]


def saved_rounds(reader, folder):
    """The pushes that count, as a list for each clock."""
    rounds = defaultdict(list)
    for push, count in _counts(reader, _pushes(folder)):
        assert count in (0, 1), f"{push} was saved {count} times"
        if count:
            rounds[push.clock].append(push)
    return [rounds[clock] for clock in sorted(rounds)]
