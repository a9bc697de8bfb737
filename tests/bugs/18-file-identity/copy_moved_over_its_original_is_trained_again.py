"""A copy that was set aside is trained in full once it is moved over its original.

A file is downloaded again, as "a (1).csv", which the pass sets aside. The operator tidies up with
`mv "a (1).csv" a.csv`. In the control that happens before the pass has seen the copy.
"""

import shutil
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
    first, again = folder / "a.csv", folder / "a (1).csv"
    first.write_text(text(range(3000)))
    train(job, folder)
    shutil.copy(first, again)
    if not control:
        train(job, folder)
    again.rename(first)
    train(job, folder)
    train(job, folder)
    return is_broken(job, 3000)


verdict.conclude(verdict.on_cluster, main)
