"""A log that is copied to a folder of old logs and truncated is set aside as a copy.

That is logrotate's `copytruncate` with `olddir`. The loop raises, and once the archive is deleted,
the next log is not trained. In the control the log has gained a line before the rotation.
"""

import os
import shutil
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
    log, archive = folder / "clicks.log", folder / "old" / "clicks.log.1"
    archive.parent.mkdir()
    log.write_text(text(range(999 if control else 1000)))
    train(job, folder)
    if control:
        with log.open("a") as file:
            file.write(text([999]))
    shutil.copy(log, archive)
    os.truncate(log, 0)
    raised = train(job, folder)
    archive.unlink()
    log.write_text(text(range(1000, 2000)))
    train(job, folder)
    return (counts(job, 2000) != 1).any() or raised


verdict.conclude(verdict.on_cluster, main)
