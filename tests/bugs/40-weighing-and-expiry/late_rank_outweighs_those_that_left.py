"""A rank that joins a few seconds late, after most others have left, has each of its examples
weighed several times too much.

Eight ranks have ten batches each. Seven train at once, and under reduce="mean" each of their
examples moves its row by about 1/7. Six close. The eighth joins two seconds later, far within
`start_timeout`, while rank 0 is still there. Each of its examples moves its row by 1/2. With
--all-left it is by 1. With --control it joins just before the six close.

Kind: wrong answer
Needs: plain use
Promise: docs/modes.md (A rank that ends alone): with `workers=`, every example counts the same.
"""

# Variants: --all-left
import sys
import time

import paceline

from verdict import CONTROL, conclude

RANKS, STEPS = 8, 10


def join(job, rank):
    worker = paceline.connect(job, f"rank{rank}", workers=RANKS)
    worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
    return worker


def train(workers):
    for n in range(STEPS):
        for rank, worker in workers.items():
            worker.begin(30).push({"t": ([rank * STEPS + n], [[-1]])}, examples=1)


def main():
    with paceline.local_cluster(2) as job:
        early = {rank: join(job, rank) for rank in range(RANKS - 1)}
        time.sleep(1)
        train(early)
        staying = RANKS if CONTROL else 0 if "--all-left" in sys.argv else 1
        [worker.close() for worker in list(early.values())[staying:]]
        time.sleep(2)
        with join(job, RANKS - 1) as late:
            time.sleep(1)
            [worker.close() for worker in list(early.values())[:staying]]
            train({RANKS - 1: late})
        rows = paceline.observe(job).read({"t": range(RANKS * STEPS)})["t"]
        weights = rows.reshape(RANKS, STEPS).mean(axis=1)
        print("the mean weight of each rank's examples:", weights.round(3))
        return weights[-1] > 2 * weights[:-1].mean()


if __name__ == "__main__":
    conclude(main)
