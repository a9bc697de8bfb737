"""With drop_last=True and unlike batch sizes, a pass skips several whole batches' items.

Promise (Pass): "the items that are left after the last whole batch are skipped", and every other
item is trained exactly once, though workers leave. From LEADS.md.
Kind: lost data, in silence, but a few batches at most. It takes workers of two batch sizes.

Cause: ItemFeed.take uses up any offer under its own batch, even while others hold unsaved items
that would fill it. So each small share that comes back at the pass's end is skipped by itself.

--control gives all workers one batch size.
"""

import threading
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude

ITEMS, BATCH = 960, 64  # Both batch sizes divide it.


def main():
    with paceline.local_cluster(1, replicas=1, mode="async", stuck_timeout=60) as job:

        def steps(worker, batch):
            return worker.steps(paceline.Pass("p", ITEMS, batch, fingerprint="x", drop_last=True))

        def leave_in_turn():
            for other in others:
                time.sleep(1)
                other.close()

        others = [paceline.connect(job, f"small{i}") for i in range(3)]
        loops = [steps(other, BATCH if CONTROL else 48) for other in others]
        for loop in loops:
            next(loop)
        with paceline.connect(job, "large") as worker:
            seen = worker.sparse("seen", 1)
            leaving = threading.Thread(target=leave_in_turn)
            leaving.start()
            for step, items in steps(worker, BATCH):
                step.push({seen: (items, np.ones(len(items)))})
        leaving.join()
        skipped = (paceline.observe(job).read({"seen": np.arange(ITEMS)})["seen"] == 0).sum()
        print(f"{skipped} of {ITEMS} items were skipped, and the largest batch has {BATCH}")
        return skipped >= BATCH


conclude(main)
