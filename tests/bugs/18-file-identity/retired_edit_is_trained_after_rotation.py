"""An edited log that was retired is trained again when a rotation copies it to another folder.

A line is taken out of a trained log, which is set aside and retired. Then logrotate's copytruncate
with olddir puts it at old/clicks.log.1. In the control the copy lies beside the log.
"""

import itertools
import os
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
    log, edited = folder / "clicks.log", text(i for i in range(5000) if i != 2500)
    put(log, text(range(5000)))
    train(job, folder)
    put(log, edited)
    train(job, folder)
    paceline.retire("clicks", "clicks.log", job=job)
    put(folder / ("" if control else "old") / "clicks.log.1", edited)
    put(log, text(range(5000, 6000)))
    train(job, folder)
    return is_broken(job, 6000)


verdict.conclude(verdict.on_cluster, main)
