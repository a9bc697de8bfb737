"""A generator begins by reading worker.cursor, and the loop saves a cursor, taken from the batch,
on every fourth step. With prefetch=, the first of those is refused.

The control reads the cursor above the loop. Older versions run it, with the right cursors.
Kind: broken promise (an error where it should work)
Needs: plain use
Promise: docs/python.md (Losing no data). It asks for a read "before the loop".
"""

import paceline

import verdict


def main(job, scratch, control):
    def batches():
        yield from range(int(worker.cursor or 0), 8)

    with paceline.connect(job, "trainer") as worker:
        seen = worker.sparse("seen", dim=1)
        if control:
            print("begins at", worker.cursor)
        try:
            for step, key in worker.steps(batches(), prefetch=lambda key: {seen: [key]}):
                step.read({seen: [key]})
                step.push(
                    {seen: ([key], [[1]])}, cursor=b"%d" % (key + 1) if key % 4 == 3 else None
                )
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return True
        return worker.cursor != b"8"


verdict.conclude(verdict.on_patient_cluster, main)
