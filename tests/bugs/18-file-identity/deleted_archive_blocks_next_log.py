"""Once a log's trained archive is deleted, the next log is set aside as an edit of the last.

The log is trained, rotated and compressed. The pass runs, and trains the archive's last lines. The
new log is still empty then. The archive is deleted, as trained files may be, and the new log is
never trained. In the control the rotation does not compress.
"""

import gzip
import time

import numpy as np

import paceline

import verdict


def main(job, folder, control):
    log, archive = folder / "clicks.log", folder / "clicks.log.1"

    def append(ids):
        with log.open("a") as file:
            file.writelines(f"{i},ad{i % 97},site{i % 13}\n" for i in ids)

    def train():
        time.sleep(1.1)
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", folder, batch=200)):
                ids = np.array([int(line.split(",")[0]) for line in lines])
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))

    def counts(lines):
        return paceline.observe(job).read({"seen": np.arange(lines)})["seen"].ravel().astype(int)

    append(range(1000))
    train()
    append(range(1000, 1200))
    log.rename(archive)
    if not control:
        archive.with_suffix(".1.gz").write_bytes(gzip.compress(archive.read_bytes()))
        archive.unlink()
        archive = archive.with_suffix(".1.gz")
    train()
    verdict.need((counts(1200) == 1).all(), "the archive was not trained")
    archive.unlink()
    append(range(1200, 2000))
    try:
        train()
    except ValueError as error:
        print(error)
    print("lines by the times that they were trained:", np.bincount(counts(2000)))
    return (counts(2000) != 1).any()


verdict.conclude(verdict.on_cluster, main)
