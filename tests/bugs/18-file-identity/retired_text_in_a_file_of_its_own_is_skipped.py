"""Rows that were set aside and retired are skipped, in silence, when they get a file of their own.

Tuesday's rows overwrite a trained file, and are set aside. The operator retires and deletes that
file, and has the rows delivered as tuesday.csv. None is trained, and nothing says so. In the
control they are delivered with no such mishap before.
"""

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
    latest = folder / "latest.csv"
    latest.write_text(text(range(1000)))
    train(job, folder)
    if not control:
        latest.write_text(text(range(1000, 2500)))
        train(job, folder)
        paceline.retire("clicks", "latest.csv", job)
    latest.unlink()
    (folder / "tuesday.csv").write_text(text(range(1000, 2500)))
    train(job, folder)
    train(job, folder)
    return is_broken(job, 2500)


verdict.conclude(verdict.on_cluster, main)
