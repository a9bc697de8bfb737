"""With prefetch=, a source that refills one buffer has its first batch never trained, and its last
trained twice.

The generator reads each batch into the same array, which is right in a plain `for` and in steps()
without prefetch, the control. With prefetch=, step.read() draws the next batch, so the keys in hand
change between the read and the push: each step's gradient goes to the next batch's rows. No error
comes, and the manual does not forbid such a source.

Kind: wrong answer
Needs: plain use
Promise: L40 and L67, docs/python.md: the loop "ends when all are saved", and prefetch only trades
  freshness.
Cause: python/paceline/_loops.py, BatchLoop.upcoming advances the source while the body holds the
  source's own object. _hand_out keeps the copy for itself, and gives the body the original.
"""

import io

import numpy as np

import paceline

from verdict import CONTROL, conclude


def batches():
    file, keys = io.BytesIO(np.arange(5).tobytes()), np.empty(1, np.int64)
    while file.readinto(keys):
        yield keys


def main():
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        seen = worker.sparse("seen", 1)
        try:
            for step, keys in worker.steps(
                batches(), prefetch=None if CONTROL else lambda keys: {seen: keys}
            ):
                step.read({seen: keys})
                step.push({seen: (keys, [1])})
        except ValueError as refusal:
            print("refused:", refusal)
            return False
        counts = paceline.observe(job).read({seen: range(5)})[seen][:, 0].tolist()
        print("times that each batch was trained:", counts)
        return counts != [1] * 5


if __name__ == "__main__":
    conclude(main)
