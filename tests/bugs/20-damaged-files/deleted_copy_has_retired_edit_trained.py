"""Deleting the set-aside copy of a retired edit has the edit trained, with all its old lines.

day.csv is trained, edited, set aside and retired. Its backup is set aside as a copy, and is then
deleted, or with `--touch` touched. In the control it is left alone.
"""

# Variants: --touch

import sys

import paceline

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    day, backup = folder / "day.csv", folder / "backup.csv"
    put(day, text(range(500)))
    train(job, folder)
    put(day, text([*range(400), *range(401, 500)]))
    put(folder / "other.csv", text(range(500, 600)))
    train(job, folder)
    paceline.retire("clicks", "day.csv", job=job)
    put(backup, day.read_bytes())
    train(job, folder)
    if not control:
        put(backup, day.read_bytes()) if "--touch" in sys.argv else backup.unlink()
    put(folder / "next.csv", text(range(600, 700)))
    train(job, folder)
    return is_broken(job, 700)


verdict.conclude(verdict.on_cluster, main)
