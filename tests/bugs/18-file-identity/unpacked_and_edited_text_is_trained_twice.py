"""Trained text that is compressed, unpacked again and edited is all trained again, silently.

The pass runs once while the file is compressed. In the control it does not.
"""

import subprocess
import time

import numpy as np

import paceline

import verdict


def train(job, folder):
    """Returns whether the loop raised."""
    time.sleep(1.1)
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        try:
            for step, lines in worker.steps(paceline.FilePass("clicks", folder, batch=200)):
                ids = np.array([int(line.split(",")[0]) for line in lines])
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
        except ValueError as error:
            print(error)
            return True
    return False


def counts(job, lines):
    seen = paceline.observe(job).read({"seen": np.arange(lines)})["seen"].ravel().astype(int)
    print("lines by the times that they were trained:", np.bincount(seen))
    return seen


def text(ids):
    return "".join(f"{i},ad{i % 97}\n" for i in ids)


def main(job, folder, control):
    path = folder / "monday.csv"
    path.write_text(text(range(3000)))
    train(job, folder)
    subprocess.run(["gzip", path], check=True)
    if not control:
        train(job, folder)
    subprocess.run(["gunzip", f"{path}.gz"], check=True)
    path.write_text(path.read_text().replace("\n1500,ad45\n", "\n1500,ad4\n"))
    train(job, folder)
    return (counts(job, 3000) > 1).any()


verdict.conclude(verdict.on_cluster, main)
