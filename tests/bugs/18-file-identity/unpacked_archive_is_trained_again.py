"""Compressed text that was trained is trained again once it is unpacked in place, as by `gunzip`.

With `--kept`, trained text is compressed into a subfolder, and the pass looks before the original
is deleted. In the controls the archive stays packed, or is made beside the original.
"""

# Open: expected to fail.
# Variants: --kept

import gzip
import subprocess
import sys
import time

import numpy as np

import paceline

import verdict


def train(job, folder, steps=None):
    time.sleep(1.1)
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=200))
        try:
            for number, (step, lines) in enumerate(loop):
                if number == steps:
                    break
                ids = np.array([int(line.split(",")[0]) for line in lines])
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
        except ValueError as error:
            print(error)


def is_broken(job, lines):
    counts = paceline.observe(job).read({"seen": np.arange(lines)})["seen"].ravel().astype(int)
    print("lines by the times that they were trained:", np.bincount(counts))
    return (counts != 1).any()


def text(ids):
    return "".join(f"{i:06},ad{i % 7}\n" for i in ids)


def main(job, folder, control):
    plain, lines = folder / "monday.csv", text(range(3000))
    if "--kept" in sys.argv:
        plain.write_text(lines)
        train(job, folder)
        archive = folder / ("" if control else "archive")
        archive.mkdir(exist_ok=True)
        (archive / "monday.csv.gz").write_bytes(gzip.compress(lines.encode()))
    else:
        (folder / "monday.csv.gz").write_bytes(gzip.compress(lines.encode()))
        train(job, folder)
        if not control:
            subprocess.run(["gunzip", folder / "monday.csv.gz"], check=True)
    train(job, folder)
    return is_broken(job, 3000)


verdict.conclude(verdict.on_cluster, main)
