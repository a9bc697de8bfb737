"""A trained file that was edited and retired is trained again when it is copied.

A line is taken out of a trained file, which is set aside and retired. Then a backup is made beside
it. With `--rotate`, copytruncate with `dateext` and `extension` makes clicks-20270107.log instead.
In the control it is not edited.
"""

# Variants: --rotate

import sys

import paceline

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    log = folder / "clicks.log"
    put(log, text(range(1000)))
    train(job, folder)
    if not control:
        put(log, text(i for i in range(1000) if i != 500))
        train(job, folder)
        paceline.retire("clicks", "clicks.log", job=job)
    if "--rotate" in sys.argv:
        put(folder / "clicks-20270107.log", log.read_bytes())
        put(log, b"")
    else:
        put(folder / "clicks.log.bak", log.read_bytes())
    train(job, folder)
    return is_broken(job, 1000)


verdict.conclude(verdict.on_cluster, main)
