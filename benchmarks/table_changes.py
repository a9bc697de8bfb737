"""What constraints cost a step, and how long it takes to change a table or to erase ids.

    python benchmarks/table_changes.py [--rows 200000]

One worker trains rows of width 64 on one shard of one replica in memory. Each figure is the
replica's CPU time, and then the time that the caller waits.
"""

import argparse
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

import paceline

DIM, STEPS = 64, 20
CONSTRAINTS: list[dict[str, Any]] = [
    {},
    {"clamp": (-0.1, 0.1)},
    {"max_norm": 0.5},
    {"max_norm": 0.5, "store_bf16": True},
]


def report(job: str, what: str, work: Callable[[], object], times: int = 1) -> None:
    (replica,) = (it for it in paceline.status(job)["nodes"] if it["role"] == "replica")

    def cpu() -> float:
        threads = Path(f"/proc/{replica['pid']}/task").glob("*/schedstat")
        return sum(int(it.read_text().split()[0]) for it in threads) / 1e9

    used, began = cpu(), time.perf_counter()
    for _ in range(times):
        work()
    paceline.observe(job).read({"probe": None})  # The replica has applied it.
    waited = time.perf_counter() - began
    print(f"{what}: {(cpu() - used) / times * 1e3:.1f} ms, {waited / times * 1e3:.1f} ms")


def push(worker: paceline.Worker, updates: dict[str, Any]) -> None:
    worker.begin().push(updates).wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=200_000)
    ids, rule = np.arange(parser.parse_args().rows), paceline.RowWiseAdagrad(0.1)
    some = ids[::10]
    gradient = np.random.default_rng(0).standard_normal((len(some), DIM), np.float32)
    cluster = paceline.local_cluster(shards=1, replicas=1, spares=0, durability="memory")
    with cluster as job, paceline.connect(job) as worker:
        worker.dense("probe", 1)
        for number, options in enumerate(CONSTRAINTS):
            rows, tower = f"rows{number}", f"tower{number}"
            worker.sparse(rows, DIM, optimizer=rule, **options)
            steps = {"sparse": {rows: (some, gradient)}}
            if "store_bf16" not in options:
                worker.dense(tower, gradient.size, shape=gradient.shape, optimizer=rule, **options)
                steps["dense"] = {tower: gradient}
            for kind, updates in steps.items():
                push(worker, updates)
                what = f"a {kind} step of {len(some)} rows with {options}"
                report(job, what, partial(push, worker, updates), STEPS)

        worker.sparse("all", DIM, optimizer=rule)
        for first in range(10):
            push(worker, {"all": (some + first, gradient)})
        change = partial(paceline.set_table, "all", job)
        report(job, "max_norm on all rows", partial(change, max_norm=0.5))
        report(job, "Adam, reset", partial(change, optimizer=paceline.Adam(), reset_state=True))
        report(job, "beta2", partial(change, beta2=0.99))
        report(job, f"erasing {len(some)} ids", partial(worker.erase, "all", some))


if __name__ == "__main__":
    main()
