"""Keeping one small array of a read keeps all of that read's tables in memory, so a worker grows by
its model each step.

Each step reads an 8 MB tower and one row of 16 floats, and the script keeps the row, to plot it
later. After 100 steps it holds 6 KB of arrays, and has grown by 800 MB. With --control it keeps a
copy of the row.

Kind: broken promise
Needs: plain use
Promise: L10, docs/python.md (A training loop): a read's "arrays are yours to keep". No page names
  this cost.
Cause: python/paceline/_read.py, _arrays gives every table's array the whole read's handle as its
  owner.
"""

import resource

import paceline

from skips import skipping
from verdict import CONTROL, conclude


def peak_mb():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024


def main():
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        tower, ads = worker.dense("tower", 2_000_000), worker.sparse("ads", 16)
        kept, before = [], peak_mb()
        for step, _ in skipping(worker.steps(range(100))):
            row = step.read({tower: None, ads: [7]})[ads]
            kept.append(row.copy() if CONTROL else row)
        grown = peak_mb() - before
        print(
            f"{sum(row.nbytes for row in kept)} bytes are kept, and the process has grown by "
            f"{grown} MB"
        )
        return grown > 400


if __name__ == "__main__":
    conclude(main)
