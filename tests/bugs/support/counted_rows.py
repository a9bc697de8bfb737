"""Writes files of numbered rows, and counts how often a pass trains each."""

import itertools
import os
import time

import numpy as np

import paceline

TIMES = itertools.count(int(time.time()) - 1000)


def text(ids):
    return "".join(f"{i:07},ad{i % 7},{i**3 * 2654435761 % 2**61:016x}\n" for i in ids).encode()


def put(path, data):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(data)
    os.utime(path, (next(TIMES),) * 2)


def train(job, folder, steps=None):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=500))
        try:
            for step, batch in itertools.islice(loop, steps):
                is_text = isinstance(batch, list)
                ids = np.array([int(line[:7]) for line in batch] if is_text else batch["ad"])
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
        except ValueError as error:
            print(error)


def is_broken(job, *rows):
    counts = paceline.observe(job).read({"seen": np.arange(*rows)})["seen"].ravel().astype(int)
    print("rows by the times that they were trained:", np.bincount(counts))
    return (counts != 1).any()
