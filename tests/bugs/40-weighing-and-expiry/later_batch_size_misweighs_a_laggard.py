"""A laggard's examples are weighed by the batch size that the others had last, not at its turn.

Four ranks run one script in async: 40 batches of 8 examples, then 20 of 128, as when the batch size
is raised in place of lowering the rate. Rank 0 falls behind after ten steps, and the others finish
and close. Each of their first 40 batches moved its row by 1/4. Rank 0's other 30 move theirs by
1/49. With --shrink the sizes are swapped, and they weigh over three times too much. With --control
the size never changes.

Kind: wrong answer, and a regression: 0.8.0 gives all of these batches 1/4
Needs: plain use (a batch size that changes, and a rank that ends alone or starts late)
Promise: docs/modes.md (A rank that ends alone): "its n-th step is weighed as the others' n-th steps
  were ... so every example counts the same"
Cause: NoteTurn and Merge in src/core/protocol/ledger/fleet.cc join turns into one span whenever the
  number of workers is the same, and keep only the `examples` of the latest.
"""

# Variants: --shrink

import sys

import paceline

from verdict import CONTROL, conclude

RANKS, TOGETHER, FIRST_PHASE, STEPS = 4, 10, 40, 60
SIZES = (8, 8) if CONTROL else (128, 8) if "--shrink" in sys.argv else (8, 128)


def train(workers, ranks, turns):
    for turn in turns:
        size = SIZES[turn >= FIRST_PHASE]
        for rank in ranks:
            step = workers[rank].begin(120)
            step.push({"t": ([rank * STEPS + turn], [[-size]])}, examples=size).wait(120)


def main():
    with paceline.local_cluster(1, replicas=1, mode="async", silent_timeout=60) as job:
        workers = [paceline.connect(job, f"rank{rank}") for rank in range(RANKS)]
        for worker in workers:
            worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
        train(workers, range(RANKS), range(TOGETHER))
        train(workers, range(1, RANKS), range(TOGETHER, STEPS))
        for worker in workers[1:]:
            worker.close()
        train(workers, [0], range(TOGETHER, STEPS))
        workers[0].close()
        rows = paceline.observe(job).read({"t": range(RANKS * STEPS)})["t"]
        weights = rows.reshape(RANKS, STEPS)[:, TOGETHER:FIRST_PHASE].mean(axis=1)
        print("the weight of each rank's batches 10 to 39:", weights.round(3))
        return not 0.8 < weights[0] / weights[1] < 1.25


if __name__ == "__main__":
    conclude(main)
