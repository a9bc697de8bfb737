"""A gzip log that is appended to is trained again from its start once it lies in a copy.

Servers such as nginx (`access_log ... gzip`) add members to one gzip file. The pass trains it, it
grows, and then it is rotated by copying and truncating. All that was trained is trained again.
With `--moved` the folder is copied to another disk instead. The control's log is plain text.
"""

# Variants: --moved

import gzip
import shutil
import sys
import time

import numpy as np

import paceline

import verdict


def main(job, folder, control):
    logs = folder / "logs"
    logs.mkdir()
    log = logs / ("clicks.log" if control else "clicks.log.gz")

    def append(ids):
        text = "".join(f"{i},ad{i % 97},site{i % 13}\n" for i in ids).encode()
        with log.open("ab") as file:
            file.write(text if control else gzip.compress(text))

    def train(place):
        time.sleep(1.1)
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", place, batch=200)):
                ids = np.array([int(line.split(",")[0]) for line in lines])
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))

    append(range(1000))
    train(logs)
    append(range(1000, 1200))
    if "--moved" in sys.argv:
        shutil.copytree(logs, folder / "new")
        shutil.rmtree(logs)
        train(folder / "new")
    else:
        shutil.copyfile(log, logs / log.name.replace(".log", ".log.1"))
        log.write_bytes(b"")
        append(range(1200, 1300))
        train(logs)
    counts = paceline.observe(job).read({"seen": np.arange(1200)})["seen"].ravel()
    print("lines by the times that they were trained:", np.bincount(counts.astype(int)))
    return (counts != 1).any()


verdict.conclude(verdict.on_cluster, main)
