"""Text that was set aside and delivered again under another name is trained twice.

Tuesday's rows overwrite a trained file, and are set aside as an edit. A copy, tuesday.csv, is
trained. When the set-aside file is then deleted, its part is revived and trained from that copy as
well. With `--gone`, a file is deleted before its turn, and delivered again under another name. In
the controls the set-aside file stays, or the file comes back under its own name.
"""

# Variants: --gone

import shutil
import sys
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
    if "--gone" in sys.argv:
        (folder / "a.csv").write_text(text(range(1000)))
        (folder / "b.csv").write_text(text(range(1000, 6000)))
        train(job, folder, steps=2)
        (folder / "b.csv").unlink()
        train(job, folder)
        (folder / ("b.csv" if control else "b-again.csv")).write_text(text(range(1000, 6000)))
    else:
        latest = folder / "latest.csv"
        latest.write_text(text(range(1000)))
        train(job, folder)
        latest.write_text(text(range(1000, 6000)))
        train(job, folder)
        shutil.copy(latest, folder / "tuesday.csv")
        train(job, folder)
        if not control:
            latest.unlink()
    train(job, folder)
    train(job, folder)
    return is_broken(job, 6000)


verdict.conclude(verdict.on_cluster, main)
