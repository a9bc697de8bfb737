"""With drop_last=True and unlike batch sizes, a pass skips more items than any batch holds.

One worker holds a batch of 64, while another trains the rest and skips the 48 that are left over.
Both leave. A third, with batches of 40, gets those 64 items and skips 24 more.
With --control its batches have 64 too.
Kind: lost data, of less than a batch
Needs: plain use
Promise: docs/data.md: drop_last "skips the examples that do not fill a batch"
Cause: ItemFeed (python/paceline/_pass_loop.py) took it that what others hold would
  be trained in batches of its own size.
"""

import contextlib

import numpy as np

import paceline

import verdict

BATCH = 64
ITEMS = 3 * BATCH + 48


def steps(worker, batch, timeout=None):
    shared = paceline.Pass("p", ITEMS, batch, fingerprint="x", drop_last=True)
    return worker.steps(shared, timeout=timeout)


def train(job, batch, timeout=None):
    with paceline.connect(job) as worker, contextlib.suppress(paceline.Unavailable):
        seen = worker.sparse("seen", 1)
        for step, items in steps(worker, batch, timeout):
            step.push({seen: (items, np.ones(len(items)))})


def main():
    patience = dict.fromkeys(["stuck_timeout", "silent_timeout", "idle_timeout"], 60)
    with paceline.local_cluster(1, replicas=1, mode="async", **patience) as job:
        with paceline.connect(job) as holder:
            loop = steps(holder, BATCH)
            next(loop)
            train(job, BATCH, timeout=3)
        train(job, BATCH if verdict.CONTROL else 40)
        skipped = (paceline.observe(job).read({"seen": np.arange(ITEMS)})["seen"] == 0).sum()
    print(f"{skipped} of {ITEMS} items were skipped, and the largest batch has {BATCH}")
    return skipped >= BATCH


verdict.conclude(main)
