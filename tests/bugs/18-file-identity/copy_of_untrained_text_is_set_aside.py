"""A copy of text that was set aside, with none of it trained, is set aside as its twin.

A new day's rows overwrite a trained file, and are set aside as an edit. They are delivered again
under a name of their own, and are still not trained. In the control they are renamed instead.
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


def counts(job, ids):
    return paceline.observe(job).read({"seen": np.array(ids)})["seen"].ravel().astype(int)


def text(ids):
    return "".join(f"{i:06},ad{i % 7}\n" for i in ids)


def main(job, folder, control):
    latest = folder / "latest.csv"
    latest.write_text(text(range(1000)))
    train(job, folder)
    latest.write_text(text(range(1000, 2500)))
    train(job, folder)
    (shutil.move if control else shutil.copy)(latest, folder / "tuesday.csv")
    train(job, folder)
    train(job, folder)
    print("lines by the times that they were trained:", np.bincount(counts(job, range(2500))))
    return (counts(job, range(2500)) != 1).any()


verdict.conclude(verdict.on_cluster, main)
