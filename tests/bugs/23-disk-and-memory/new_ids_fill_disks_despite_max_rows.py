"""Each replica has a disk of 200 MB, and a small table with `max_rows`. Four workers in lockstep
each push 30 MB of new ids, and then 60 MB. What the disks cannot log must be refused, and the job
must go on. The control pushes a hundredth as many.

Promise: docs/deploy.md#capacity
"""

import subprocess
from pathlib import Path

import limited
import numpy as np

import paceline

import verdict

DISK_MB, WORKERS, DIM = 200, 4, 64
workers = []  # To close one would wait for the job.


def has_filled_a_disk():
    logs = [log.read_text() for log in Path("job/logs").glob("shard*.log")]
    return any("No space left" in log or "disk is full" in log for log in logs)


def main(folder):
    def clock(first, count):
        rows = np.ones((count, DIM), np.float32)
        steps = [worker.begin() for worker in workers]  # The refused ones rejoin.
        tickets = [
            step.push({"ids": (first + rank * count + np.arange(count), rows)})
            for rank, step in enumerate(steps)
        ]
        try:
            return [limited.refusal_of(ticket) for ticket in tickets]
        except paceline.Unavailable:
            return None

    limited.MEMORY_MB = 4000
    limited.start(folder, f"--replicas 3 --mode lockstep --min-workers {WORKERS}")
    limited.cli("down")
    for data in Path("job/data").glob("shard*"):
        mount = f"mount -t tmpfs -o size={DISK_MB}m none {data}"
        move = f"mv {data} old && mkdir {data} && {mount} && cp -a old/. {data} && rm -r old"
        subprocess.run(move, shell=True, check=True)
    limited.cli("up")
    workers.extend(paceline.connect("job", name=f"w{rank}") for rank in range(WORKERS))
    options = {"optimizer": paceline.SGD(0.01), "max_rows": 20_000}
    for worker in workers:
        worker.sparse("ids", DIM, **options)
    verdict.need(not any(clock(0, 6000)), "a table at its max_rows")
    for number, count in enumerate([120_000, 240_000], 1):
        refusals = clock(number * 10**7, count // 100 if verdict.CONTROL else count)
        print(refusals)
        if has_filled_a_disk() or refusals is None:
            return True
        if any(it and "disk" not in it for it in refusals):
            return True
    return False


verdict.conclude(verdict.in_folder, main)
