"""Compressed text that is partly trained is trained twice when a mirror brings it under a new name.

A worker is stopped in clicks.log.1.gz. The next rotation renames that clicks.log.2.gz, and a mirror
that keeps no times (scp, cp -r, a sync through an object store) brings it. In the control the
mirror keeps times. With `--aside`, a.csv.gz is set aside as an edit, and is "renamed" by a copy and
a delete, as on an object store.
"""

# Variants: --aside

import gzip
import shutil
import sys

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    first, second = (gzip.compress(text(range(n, n + 6000))) for n in (0, 6000))
    copy = shutil.copy2 if control else lambda old, new: put(new, old.read_bytes())
    if "--aside" in sys.argv:
        for data in first, second:
            put(folder / "a.csv.gz", data)
            train(job, folder)
        copy(folder / "a.csv.gz", folder / "b.csv.gz")
        (folder / "a.csv.gz").unlink()
    else:
        put(folder / "clicks.log.1.gz", first)
        train(job, folder, steps=4)
        copy(folder / "clicks.log.1.gz", folder / "clicks.log.2.gz")
        put(folder / "clicks.log.1.gz", second)
    train(job, folder)
    return is_broken(job, 12000)


verdict.conclude(verdict.on_cluster, main)
