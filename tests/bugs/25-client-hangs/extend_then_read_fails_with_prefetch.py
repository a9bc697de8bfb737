"""Loop.extend() adds a batch to the step, and prefetch= only trades freshness for waiting. In a
loop over batches with prefetch=, a step that extends first and then reads once for all its batches
dies in read() with a bare ValueError from itertools.islice, which is no paceline.Error. With
--control the loop has no prefetch=.
"""

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main(control):
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        table, batches = worker.sparse("t", 1), list(np.arange(40).reshape(8, 5))
        loop = worker.steps(batches, prefetch=None if control else lambda keys: {table: keys})
        for step, first in loop:
            keys = np.concatenate([first, loop.extend()])
            try:
                step.read({table: keys})
            except ValueError as error:
                print(
                    f"expected: the rows; seen: {error!r}, a paceline.Error: "
                    f"{isinstance(error, paceline.Error)}"
                )
                return 1
            step.push({table: (keys, np.ones(len(keys)))})
        counts = paceline.observe(job).read({table: np.arange(40)})[table]
    print("expected and seen: every read worked; counts", np.unique(counts))
    return int((counts != 1).any())


if __name__ == "__main__":
    conclude(main, CONTROL)
