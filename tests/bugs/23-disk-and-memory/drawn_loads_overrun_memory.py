"""Draws a table's width and options, how full its shard is, the mode, the sizes of rounds, and the
operator's commands. Each replica must keep its memory throughout, and at a replay. Anything may be
refused. `--seed=N` draws another case, and the control only fills the shard.

Promise: docs/promises.md: memory is bounded
"""
# Variants: --seed=2 --seed=7

import contextlib
import random
import re
import subprocess
import sys

import limited
import numpy as np

import paceline

import verdict

SEED = next((int(it[7:]) for it in sys.argv if it.startswith("--seed=")), 0)
LIMIT = limited.MEMORY_MB // 2 << 20
workers = []  # To close one would wait for the job.


def draw_table(draw):
    optimizer = draw.choice([paceline.SGD, paceline.Adagrad, paceline.Adam])
    options = {"optimizer": optimizer(0.1)}
    for name, value in ("expire_after", 10**6), ("min_count", 2), ("average", 0.9):
        if draw.random() < 0.25:
            options[name] = value
    return draw.choice([1, 4, 32, 250]), options


def table_mb():
    listed = subprocess.run(
        ["paceline", "table", "list", "--job", "job", "--json"], capture_output=True
    )
    return int(re.search(rb'"bytes": ?(\d+)', listed.stdout)[1]) >> 20


def main(folder):
    def clock(first, count):
        """Whether any step was refused."""
        rows = np.ones((count, dim), np.float32)
        steps = [worker.begin(timeout=120) for worker in workers]  # The refused ones rejoin.
        tickets = [
            step.push({"t": (first + rank * count + np.arange(count), rows)})
            for rank, step in enumerate(steps)
        ]
        refusals = [limited.refusal_of(ticket) for ticket in tickets]
        return any(refusals)

    draw = random.Random(SEED)
    (dim, options), fleet = draw_table(draw), draw.choice([1, 3, 6])
    mode, fill = draw.choice(["lockstep", "async"]), draw.choice([0.1, 0.7, 1, 1])
    print(f"{fleet} workers in {mode} fill {fill} of a shard with rows of {dim}, and {options}")
    limited.start(folder, f"--replicas {draw.choice([1, 3])} --mode {mode} --min-workers {fleet}")
    workers.extend(paceline.connect("job", name=f"w{rank}") for rank in range(fleet))
    for worker in workers:
        worker.sparse("t", dim, **options)
    rows, count = 0, LIMIT // 40 // (12 * dim + 40) // fleet
    while table_mb() < fill * LIMIT / 2**20 and not any(clock(rows, count) for _ in range(2)):
        rows += fleet * count
    copies, snapshots = [], contextlib.ExitStack()
    for number in range(0 if verdict.CONTROL else 6):
        change = draw.choice(
            [f"max_rows={rows // draw.choice([1, 2, 20])}", "expire_after=5000", "max_norm=0.01"]
        )
        action = draw.choice(["set", "checkpoint", "snapshot", "nothing"])
        first = draw.choice([0, 0, (number + 1) * 10**9])
        count = int(LIMIT * draw.choice([0.02, 0.1, 0.3, 1]) / (4 * dim + 8)) // fleet
        print(f"{change if action == 'set' else action}, then {count} rows each from {first}")
        if action == "set":
            limited.cli(f"table set t {change}", check=False)
        elif action == "checkpoint":
            copies.append(subprocess.Popen(f"paceline checkpoint c{number} --job job".split()))
        elif action == "snapshot":
            snapshots.enter_context(snapshots.enter_context(paceline.observe("job")).snapshot())
        print("refused:", [clock(first, count) for _ in range(2)])
        if limited.has_overrun("then"):
            return True
    return any(copy.wait() != 0 for copy in copies) or limited.overruns_now_or_at_replay()


verdict.conclude(verdict.in_folder, main)
