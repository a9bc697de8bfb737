"""Under `delaycompress`, a log is trained again in full if every log begins with the same preamble.

Each log starts with `#Version` and `#Fields` lines, as W3C's and Zeek's do, and the script skips
those. Yesterday's is trained and rotated. Today's is trained 40 times as it grows. Then yesterday's
is compressed. The control's logs have no preamble.
"""

import gzip
import os
import time

import numpy as np

import paceline

import verdict

PREAMBLE = "#Version: 1.0\n#Fields: id ad site campaign creative placement country device clicked\n"


def main(job, folder, control):
    log, first = folder / "clicks.log", folder / "clicks.log.1"
    lines = 0

    def append(count):
        nonlocal lines
        text = "" if control or log.exists() else PREAMBLE
        with log.open("a") as file:
            file.write(text + "".join(f"{i} ad{i % 97} s\n" for i in range(lines, lines + count)))
        lines += count

    def train():
        for path in folder.iterdir():  # Spares the wait until it has been at rest.
            if path.stat().st_mtime > time.time() - 2:
                os.utime(path, (time.time() - 60,) * 2)
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.FilePass("clicks", folder, batch=500)):
                ids = np.array([int(each.split()[0]) for each in batch if each[0] != "#"], int)
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))

    append(1000)
    train()
    log.rename(first)
    for _ in range(40):
        append(20)
        train()
    (folder / "clicks.log.2.gz").write_bytes(gzip.compress(first.read_bytes()))
    log.rename(first)
    append(20)
    train()
    counts = paceline.observe(job).read({"seen": np.arange(lines)})["seen"].ravel()
    print("lines by the times that they were trained:", np.bincount(counts.astype(int)))
    return (counts != 1).any()


verdict.conclude(verdict.on_cluster, main)
