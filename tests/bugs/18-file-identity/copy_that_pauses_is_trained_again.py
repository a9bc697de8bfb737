"""A second delivery of trained text is trained again if it pauses for a second on its way.

An export is run again under another name, and writes its rows page by page. In the control it does
not pause, and is set aside as a copy.
"""

# Open: expected to fail.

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
    (folder / "monday.csv").write_text(text(range(6000)))
    train(job, folder)
    for first in range(0, 6000, 2000):
        with (folder / "monday-again.csv").open("a") as file:
            file.write(text(range(first, first + 2000)))
        if not control:
            train(job, folder)
    train(job, folder)
    return is_broken(job, 6000)


verdict.conclude(verdict.on_cluster, main)
