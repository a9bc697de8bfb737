"""Times a step that reads, pushes and waits, from C++ and from Python in turn.

Usage: step_cost.py build/tests/client/step_cost JOB, on a job of its own.
"""

import subprocess
import sys
import time
from typing import NamedTuple

import numpy as np

import paceline

ROUNDS = 3


class Load(NamedTuple):
    name: str
    keys: int  # 0 if the tables are dense.
    width: int
    steps: int
    tables: int = 1
    lend: bool = False

    def table_names(self):
        return [f"{self.name} {i}" for i in range(self.tables)]


LOADS = [
    Load("16 dense floats", 0, 16, 60),
    Load("2,000 rows of 16", 2000, 16, 60),
    Load("240 dense tables of 16", 0, 16, 40, tables=240),
    Load("240 tables, 8 rows of 16 from each", 8, 16, 40, tables=240),
    Load("40 MB of rows", 150_000, 64, 9),
    Load("40 MB dense", 0, 10_000_000, 9),
    Load("40 MB dense, no copy", 0, 10_000_000, 9, lend=True),
]


def from_python(job, load):
    costs = []
    with paceline.connect(job, "python") as worker:
        declare = worker.sparse if load.keys else worker.dense
        tables = [declare(name, load.width) for name in load.table_names()]
        keys = np.arange(load.keys) if load.keys else None
        ones = np.ones((load.keys or 1, load.width), np.float32)
        queries = dict.fromkeys(tables, keys)
        updates = dict.fromkeys(tables, (keys, ones) if load.keys else ones)
        for turn in range(load.steps):
            if load.keys:
                keys[:] = (np.arange(load.keys) * 7919 + turn * 31) % (4 * load.keys)
            wall, cpu = time.monotonic(), time.thread_time()
            step = worker.begin()
            read = step.read(queries)
            assert all(read[table].size == ones.size for table in tables)
            step.push(updates, copy=not load.lend).wait()
            del read
            costs.append((time.monotonic() - wall, time.thread_time() - cpu))
    return np.median(costs, axis=0)


def from_cpp(program, job, load):
    arguments = [job, load.keys, load.steps, int(load.lend), *load.table_names()]
    return np.array(subprocess.check_output([program, *map(str, arguments)]).split(), float)


def main(program, job):
    print("| step | C++, ms | Python, ms | caller's CPU: C++, ms | Python, ms |")
    for load in LOADS:
        from_python(job, load)  # Creates the tables and their rows.
        rounds = [(from_cpp(program, job, load), from_python(job, load)) for _ in range(ROUNDS)]
        medians = np.median(rounds, axis=0).T.flat
        print(f"| {load.name} |", *(f"{seconds * 1000:.3g} |" for seconds in medians))


if __name__ == "__main__":
    main(*sys.argv[1:])
