"""Edited text that was set aside is trained in full once it is compressed in place.

In the control the file is compressed with no edit.
"""

import subprocess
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
    path = folder / "monday.csv"
    path.write_text(text(range(3000)))
    train(job, folder)
    if not control:
        path.write_text(text(each for each in range(3000) if each != 2500) + text([2500]))
    train(job, folder)
    subprocess.run(["gzip", path], check=True)
    train(job, folder)
    return is_broken(job, 3000)


verdict.conclude(verdict.on_cluster, main)
