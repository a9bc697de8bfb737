"""Retired text that is moved back under a name of its own is skipped, if it is compressed.

It was moved away before its turn, so nothing of it was trained. With `--grown` it is the new end of
a plain log instead. Nothing is named or set aside. In the control it is plain text that never grew.
"""

# Open: expected to fail.
# Variants: --grown

import gzip
import sys

import paceline

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    data, lines = folder / "data", text(range(3000, 9000))
    suffix = ".csv" if control or "--grown" in sys.argv else ".csv.gz"
    late = data / f"late{suffix}"
    if "--grown" in sys.argv and not control:
        put(late, text(range(3000, 6000)))
        train(job, data)
    put(data / "first.csv", text(range(3000)))
    put(late, lines if suffix == ".csv" else gzip.compress(lines))
    train(job, data, steps=1)
    late.rename(folder / "away")
    train(job, data)
    paceline.retire("clicks", late.name, job=job)
    (folder / "away").rename(data / f"found{suffix}")
    train(job, data)
    return is_broken(job, 9000)


verdict.conclude(verdict.on_cluster, main)
