"""A script that only looks at worker.cursor between two loops over one iterator loses batches.

A worker trains five batches of iter(DataLoader) at a time, with prefetch=, and then leaves its loop
to validate and to log its cursor. Each time, the batch that was drawn early is never trained,
nothing is raised, and the cursor moves past it. With --in-hand there is no prefetch=, and the batch
that is in hand at the `break` is lost. With --control the script does not log its cursor.

Kind: data left out in silence
Needs: plain use
Promise: docs/python.md: "If a loop over an iterator is left, the worker's next loop over it begins
  with the batches that were drawn and not saved". CHANGELOG.md, 0.9.0: "A loop over your own
  batches loses none to `break`, a stop, Ctrl-C or `prefetch=`".
"""

# Variants: --in-hand

import sys

import numpy as np
from torch.utils.data import DataLoader

import paceline

from verdict import CONTROL, conclude

BATCHES, IN_HAND = 30, "--in-hand" in sys.argv


def main():
    with paceline.local_cluster(1) as job:
        with paceline.connect(job, "w0") as worker:
            seen, batches = worker.sparse("seen", 1), iter(DataLoader(range(BATCHES)))
            prefetch = None if IN_HAND else lambda batch: {seen: batch.numpy()}
            for _ in range(BATCHES // 5 + 1):
                for count, (step, batch) in enumerate(worker.steps(batches, prefetch=prefetch), 1):
                    if count > 5:
                        break
                    step.read({seen: batch.numpy()})
                    step.push({seen: (batch.numpy(), [1])}, cursor=b"%d" % (int(batch) + 1))
                    if count == 5 and not IN_HAND:
                        break
                with worker.paused():
                    print("validating", "" if CONTROL else f"at {worker.cursor}")
        counts = paceline.observe(job).read({"seen": np.arange(BATCHES)})["seen"].ravel()
    print("batches that were never trained:", np.flatnonzero(counts == 0))
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(main)
