"""A job in memory saves a large step, and `down` comes while the replicas still apply it. They save
all of it, so `down` must say that the data is kept. The control waits until it has been applied.

Promise: docs/cli.md (A local cluster): `down` keeps the data
"""

import subprocess

import numpy as np

import paceline

from verdict import CONTROL, conclude, in_folder

ROWS = 8_000_000


def main(folder):
    job = ["--job", f"{folder}/job"]
    options = ["--shards", "1", "--durability", "memory", "--checkpoint-every", "0"]
    subprocess.run(["paceline", "up", *job, *options, "--set", "silent_timeout=60"], check=True)
    with paceline.connect(job[1]) as worker:
        rows = worker.sparse("rows", dim=1, optimizer=paceline.Adam())
        worker.begin().push({rows: (np.arange(ROWS), np.ones((ROWS, 1), np.float32))})
    if CONTROL:
        paceline.observe(job[1]).read({"rows": [0]})
    print(said := subprocess.check_output(["paceline", "down", *job], text=True))
    return "Its data is kept" not in said


conclude(in_folder, main)
