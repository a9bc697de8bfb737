"""After a rollback, a loop over a list hands out its batches as the loop's body left them, so it
trains the wrong keys.

The body adds an offset to each batch in place, as the manual allows. The batches that come again
get it twice. Nothing is said. With --shuffled nothing is changed, but the sequence's own __iter__
shuffles: some batches are then trained twice, and others never. With --control there is no
rollback.

Kind: wrong answer
Needs: ordinary fault
Promise: L41, python.md (Losing no data): "the loop may change them in place"; O17: after a rollback
  "a sequence rewinds"
Cause: python/paceline/_loops.py, _hand_out gives the body the list's own batch and keeps the copy,
  only until the step is saved. _rewind.py then goes back by islice(sequence, used), which iterates
  anew, though only indexing was checked.
"""
# Variants: --shuffled

import random
import sys

import numpy as np

import paceline

from verdict import conclude, on_cluster

BATCHES, OFFSET = 10, 100


class Shuffled:
    def __len__(self):
        return BATCHES

    def __getitem__(self, index):
        return np.array([index])

    def __iter__(self):
        return (self[index] for index in random.sample(range(BATCHES), BATCHES))


def main(job, folder, control):
    random.seed(0)
    batches = (
        Shuffled() if "--shuffled" in sys.argv else [np.array([key]) for key in range(BATCHES)]
    )
    with paceline.connect(job, "w") as worker:
        seen = worker.sparse("seen", 1)
        try:
            for count, (step, keys) in enumerate(worker.steps(batches), 1):
                keys += OFFSET
                step.push({seen: (keys, [1])})
                if count == 3:
                    with worker.paused():
                        paceline.checkpoint(folder / "saved", job)
                if count == 7 and not control:
                    with worker.paused():
                        paceline.restore(folder / "saved", job, replace=True)
        except paceline.RolledBack:
            return False
    with paceline.observe(job).snapshot() as snapshot:
        keys = snapshot.keys("seen")
        counts = dict(
            zip(keys.tolist(), snapshot.read({"seen": keys})["seen"].ravel().tolist(), strict=False)
        )
    print("times each key was trained:", counts)
    return counts != dict.fromkeys(range(OFFSET, OFFSET + BATCHES), 1)


if __name__ == "__main__":
    conclude(on_cluster, main)
