"""A file with its own name, time and middle is set aside as a copy of an unfinished one.

A worker leaves in the middle of Monday's file. Tuesday's has the same size and ends, and other rows
between them. It is never trained. In the control Monday's is finished first.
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


def counts(job, ids):
    return paceline.observe(job).read({"seen": np.array(ids)})["seen"].ravel().astype(int)


def text(ids):
    return "".join(f"{i:06},ad{i % 7}\n" for i in ids)


def main(job, folder, control):
    def write(name, middle):
        (folder / name).write_text(text([*range(2000), *middle, *range(2000, 4000)]))

    write("monday.csv", range(4000, 5000))
    train(job, folder, None if control else 3)
    write("tuesday.csv", range(5000, 6000))
    train(job, folder)
    train(job, folder)
    middles = counts(job, range(4000, 6000))
    print("middle lines by the times that they were trained:", np.bincount(middles))
    return (middles != 1).any()


verdict.conclude(verdict.on_cluster, main)
