"""A loop that is left, and begun again at worker.cursor, trains its last batches twice.

Promise (python.md, Losing no data): a loop over an iterator may be left, and the iterator "put back
at worker.cursor" for the next loop. Cursors are there so that each batch is trained once.
Kind: wrong answer, in silence, with no fault: up to `window` batches count twice at each `break`.

Cause: worker.cursor is that of the last step known to be saved, and neither it nor leaving a loop
waits for steps that are on their way. LeftAccounts.open sees that the source was moved, and opens a
new account, although the old one's pending steps are about to be saved.

--range uses the manual's own `range(int(worker.cursor or 0), ...)` in place of a loader.
--control waits for the last ticket before it reads the cursor.
"""

# Variants: --range

import sys

import numpy as np

import paceline

from verdict import CONTROL, conclude

BATCHES = 40


class Loader:
    position = 0

    def __iter__(self):
        return self

    def __next__(self):
        if self.position == BATCHES:
            raise StopIteration
        self.position += 1
        return self.position - 1


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        with paceline.connect(job, "w") as worker:
            seen, loader = worker.sparse("seen", 1), Loader()
            for last in (9, 19, 29, None):
                loader.position = int(worker.cursor or 0)
                batches = range(loader.position, BATCHES) if "--range" in sys.argv else loader
                for step, batch in worker.steps(batches):
                    ticket = step.push({seen: ([batch], [1])}, cursor=b"%d" % (batch + 1))
                    if batch == last:
                        break
                if CONTROL:
                    ticket.wait(60)
        counts = paceline.observe(job).read({"seen": np.arange(BATCHES)})["seen"].ravel()
        print("trained more than once:", np.flatnonzero(counts > 1))
        return bool((counts != 1).any())


conclude(main)
