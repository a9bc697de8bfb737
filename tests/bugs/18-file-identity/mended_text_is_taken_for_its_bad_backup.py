"""A damaged file that is mended is never trained, if a copy of the damaged one was kept beside it.

The user keeps the bad file as `.bak` before fetching it again. The mended file is set aside as "a
copy of another file", with the advice to retire it. In the control the backup has a hidden name.
With `--plain` the text is not compressed. With `--retire` the backup is retired and deleted.
"""

# Variants: --plain --retire

import gzip
import itertools
import os
import sys
import time

import numpy as np

import paceline

import verdict

TIMES = itertools.count(int(time.time()) - 1000)


def text(ids):
    return "".join(f"{i:07},ad{i % 7},xxxxxxxxxx\n" for i in ids).encode()


def put(path, data):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(data)
    os.utime(path, (next(TIMES),) * 2)


def train(job, folder):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        try:
            for step, lines in worker.steps(paceline.FilePass("clicks", folder, batch=300)):
                ids = np.array([int(line[:7]) for line in lines])
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
        except ValueError as error:
            print(error)


def is_broken(job, lines):
    counts = paceline.observe(job).read({"seen": np.arange(lines)})["seen"].ravel().astype(int)
    print("lines by the times that they were trained:", np.bincount(counts))
    return (counts != 1).any()


def main(job, folder, control):
    plain = "--plain" in sys.argv
    name = "day1.csv" if plain else "day1.csv.gz"
    good = text(range(5000)) if plain else gzip.compress(text(range(5000)), 0)
    bad = good[:50000] + b"\xff" + good[50001:]
    put(folder / "day0.csv", text(range(5000, 5100)))
    put(folder / name, bad)
    train(job, folder)
    backup = folder / f"{'.' if control else ''}{name}.bak"
    put(backup, bad)
    train(job, folder)
    if "--retire" in sys.argv and not control:
        paceline.retire("clicks", backup.name, job=job)
        backup.unlink()
    put(folder / name, good)
    train(job, folder)
    train(job, folder)
    return is_broken(job, 5100)


verdict.conclude(verdict.on_cluster, main)
