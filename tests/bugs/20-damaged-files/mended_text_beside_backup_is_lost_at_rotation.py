"""Mended text is never trained if it is compressed or rotated next, and its bad backup was kept.

day1.csv has a bad byte and is set aside. The user keeps a copy as kept.csv, which is set aside too,
and mends day1.csv. Before the next run it is compressed, or with `--rotate` renamed day1.csv.1.
No worker names the good file. In the control the backup has a hidden name.
"""

# Variants: --rotate

import gzip
import sys

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    path, good = folder / "day1.csv", text(range(5000))
    bad = good[:50000] + b"\xff" + good[50001:]
    put(folder / "day0.csv", text(range(5000, 5100)))
    put(path, bad)
    train(job, folder)
    put(folder / (".kept.csv" if control else "kept.csv"), bad)
    train(job, folder)
    put(path, good)
    if "--rotate" in sys.argv:
        path.rename(folder / "day1.csv.1")
    else:
        put(folder / "day1.csv.gz", gzip.compress(good))
        path.unlink()
    train(job, folder)
    train(job, folder)
    return is_broken(job, 5100)


verdict.conclude(verdict.on_cluster, main)
