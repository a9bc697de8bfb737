"""Each stop_job() loses one batch of a loader whose __iter__ goes on from its own position.

A `break` loses none. With prefetch=, this very loader is refused for the same loss.
Kind: lost data, in silence, with no fault. The cursor passes the batch too.

Cause: the loop draws the next batch before it learns of the stop. The loader is no iterator,
so LeftAccounts.open gives its next loop a new account, and _require_none_drawn_early returns at
once unless the last loop had prefetch=.

--islice gives each loop a new islice() of one iterator, which the promise covers less clearly.
--control leaves each loop by `break`.
"""

# Open: nothing tells a loader that goes on from one that begins again.
# Variants: --islice

import sys
from itertools import islice

import numpy as np

import paceline

from verdict import CONTROL, conclude

BATCHES = 40


class Loader:
    position = 0

    def __iter__(self):
        while self.position < BATCHES:
            self.position += 1
            yield self.position - 1


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        with paceline.connect(job, "w") as worker:
            seen, loader = worker.sparse("seen", 1), Loader()
            stream = iter(loader)
            for last in (9, 19, 29, None):
                batches = islice(stream, 20) if "--islice" in sys.argv else loader
                for step, batch in worker.steps(batches):
                    step.push({seen: ([batch], [1])}, cursor=b"%d" % loader.position)
                    if batch == last and CONTROL:
                        break
                    if batch == last:
                        worker.stop_job(f"at {last}")
                worker.clear_stop()
        counts = paceline.observe(job).read({"seen": np.arange(BATCHES)})["seen"].ravel()
        print("never trained:", np.flatnonzero(counts == 0))
        return bool((counts != 1).any())


conclude(main)
