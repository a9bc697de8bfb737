"""A running job's folder is renamed, and a new job is made under the old name. The first job's
spares still use the old path, so one that takes a slot writes its shard into the other job's
folder. Deleting that other job then loses the first one's steps. (With nothing at the old path, the
spare exits instead.) The control stops the job for the rename.
"""

import os
import shutil
import subprocess
import tempfile

import numpy as np

import paceline

from verdict import CONTROL, conclude

root = tempfile.mkdtemp()
os.chdir(root)


def cli(line):
    done = subprocess.run(["paceline", *line.split()], capture_output=True, text=True, timeout=90)
    print(
        f"$ paceline {line}: exit {done.returncode}:",
        (done.stdout + done.stderr).strip().replace("\n", " ")[:260],
    )
    return done


def push(job, steps):
    with paceline.connect(job, timeout=30) as worker:
        table = worker.dense("t", size=4)
        for _ in range(steps):
            worker.begin().push({table: np.ones(4)}).wait(30)


def main():
    shape = "--shards 1 --replicas 1 --spares 1"
    cli(f"up --job job {shape}").check_returncode()
    push("job", 5)
    if CONTROL:
        cli("down --job job").check_returncode()
    os.rename("job", "kept")
    cli("up --job kept").check_returncode()
    cli(f"up --job job {shape}").check_returncode()
    cli("move shard0-a --job kept --timeout 30").check_returncode()
    push("kept", 20)
    print(
        "kept/data/spare0 holds",
        os.listdir("kept/data/spare0"),
        "and job/data/spare0 holds",
        os.listdir("job/data/spare0"),
    )
    cli("down --job job").check_returncode()
    shutil.rmtree("job")
    cli("down --job kept").check_returncode()
    seen = None
    if cli("up --job kept --timeout 15").returncode == 0:
        seen = paceline.observe("kept").read({"t": None}, timeout=20)["t"][0]
    print(
        "expected: the renamed job starts again with its 25 acknowledged steps\nseen:",
        "it cannot start" if seen is None else f"{seen:.0f} steps",
    )
    return int(seen != 25)


if __name__ == "__main__":
    conclude(main)
