"""A log of over 32 KiB that has grown is trained again when a rotation copies it with a new time.

By default it is logrotate's `copytruncate`, `dateext` and `olddir`. In the control the archive lies
beside the log. With `--mirror`, logs are renamed to .1, .2 and so on, and the pass reads a mirror
that does not keep times, as `cp -r`, `scp -r` or `aws s3 sync` make. Each night the older archives
are trained again. The control keeps the times.
"""

# Variants: --mirror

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
    def append(log, ids):
        with log.open("a") as file:
            file.write(text(ids))

    if "--mirror" not in sys.argv:
        log, old = folder / "clicks.log", folder / ("" if control else "old")
        old.mkdir(exist_ok=True)
        for ids in range(4000), range(4000, 8000):
            append(log, ids)
            train(job, folder)
        shutil.copy(log, old / "clicks.log-20270107")
        log.write_text(text(range(8000, 9000)))
        train(job, folder)
        return is_broken(job, 9000)
    source, mirror = folder / "source", folder / "mirror"
    source.mkdir()
    for day in range(4):
        append(source / "clicks.log", range(8000 * day, 8000 * day + 4000))
        copy = shutil.copy2 if control else shutil.copy
        shutil.copytree(source, mirror, copy_function=copy, dirs_exist_ok=True)
        train(job, mirror)
        if day == 3:
            break
        append(source / "clicks.log", range(8000 * day + 4000, 8000 * day + 8000))
        for age in range(day, 0, -1):
            (source / f"clicks.log.{age}").rename(source / f"clicks.log.{age + 1}")
        (source / "clicks.log").rename(source / "clicks.log.1")
    return is_broken(job, 8000 * day + 4000)


verdict.conclude(verdict.on_cluster, main)
