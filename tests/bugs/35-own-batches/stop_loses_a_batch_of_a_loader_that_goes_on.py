"""A loop draws its next batch before it learns of a stop. If the loader's __iter__ goes on from its
own position, the next loop over it would miss that batch, so it must be refused.

--islice gives each loop a new islice() of one iterator. --control leaves each loop by `break`.
"""

# Variants: --islice

import sys
from itertools import islice

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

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
                try:
                    loop = worker.steps(batches)
                except paceline.StepDropped as error:
                    print("refused:", error)
                    need("Give steps()" in str(error), error)
                    return CONTROL
                for step, batch in loop:
                    step.push({seen: ([batch], [1])}, cursor=b"%d" % loader.position)
                    if batch == last and CONTROL:
                        loop.close()
                        break
                    if batch == last:
                        worker.stop_job(f"at {last}")
                worker.clear_stop()
        counts = paceline.observe(job).read({"seen": np.arange(BATCHES)})["seen"].ravel()
        print("never trained:", np.flatnonzero(counts == 0))
        return bool((counts != 1).any())


conclude(main)
