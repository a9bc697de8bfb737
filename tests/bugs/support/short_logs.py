"""Trains text files of one number a line."""

import os

import paceline

from skips import skipping


def put(path, rows):
    """The file is old, so it need not rest."""
    path.write_text("".join(f"{row}\n" for row in rows))
    os.utime(path, (1e9, 1e9))


def train(job, folder):
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("p", folder, 500))
        return sorted(int(line) for _, lines in skipping(loop) for line in lines)


def awaits_admit(job, path, rows):
    """Whether the pass trains nothing of the file and warns of it, and all of it once admitted."""
    trained, warnings = train(job, path.parent), "".join(paceline.status(job)["warnings"])
    print(f"{len(trained)} lines were trained. Warnings: {warnings}")
    if trained or f"{path} (begins with" not in warnings:
        return False
    paceline.admit("p", path, job)
    return train(job, path.parent) == list(rows)
