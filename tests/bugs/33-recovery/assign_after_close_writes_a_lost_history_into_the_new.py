"""A worker trains, closes, and then assigns a value that it computed from what it read. Meanwhile
the job has gone on from old disks, and another worker has saved steps. The assignment must be
refused. With --control the worker has not closed.

Promise: docs/promises.md, that two histories are never mixed.
"""

import paceline

from rig import CLI, sh
from verdict import CONTROL, conclude, in_folder, need


def train(worker, steps):
    worker.dense("t", 1)
    for _ in range(steps):
        worker.begin().push({"t": [1]}).wait()


def main(folder):
    job = f"{folder}/job"
    up, down = f"{CLI} up --job {job} --shards 1", f"{CLI} down --job {job}"
    sh(f"{up} && {down} && cp -a {job}/data {folder}/old && {up}")
    worker = paceline.connect(job, "first")
    train(worker, 100)
    seen = worker.begin().read({"t": None})["t"]
    if not CONTROL:
        worker.close()
    sh(f"{down} && rm -r {job}/data && cp -a {folder}/old {job}/data && {up}")
    with paceline.connect(job, "second") as other:
        train(other, 7)
    try:
        worker.assign({"t": seen / 2}, timeout=30)
    except paceline.Error as error:
        need("the job has lost steps" in str(error), f"the refusal names its cause: {error}")
    value = paceline.observe(job).read({"t": None})["t"][0]
    print(f"the new history saved 7 steps, and the table holds {value}")
    return value != 7


conclude(in_folder, main)
