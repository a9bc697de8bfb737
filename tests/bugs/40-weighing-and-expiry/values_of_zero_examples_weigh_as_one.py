"""A push that says examples=0 must not weigh as one example, even if its values are not all zeros.

A rank with an empty batch still has the gradient of a penalty on the weights. That push is refused,
and the rank then pushes nothing. With --zeros it has only zeros, which pass and weigh nothing.
--control has the other rank push the penalty.

Promise (tables.md): reduce="mean" divides by "a whole clock's examples". Only a push *without*
examples= weighs as one (python.md).
"""

# Variants: --zeros

import sys

import paceline

from verdict import CONTROL, conclude, need

PENALTY = 0 if "--zeros" in sys.argv else 4


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        ranks = [paceline.connect(job, f"rank{i}") for i in range(2)]
        for rank in ranks:
            rank.dense("w", 1, optimizer=paceline.SGD(lr=1), reduce="mean")
        full, empty = (rank.begin(60) for rank in ranks)
        full.push({"w": [40 + PENALTY if CONTROL else 40]}, examples=4)
        try:
            empty.push({} if CONTROL else {"w": [PENALTY]}, examples=0).wait(60)
            pushed = 40 + PENALTY
        except paceline.InvalidArgument as error:
            need(PENALTY and "Push nothing" in str(error), "the error says what to write")
            empty.push().wait(60)
            pushed = 40
        for rank in ranks:
            rank.close()
        examples = pushed / -paceline.observe(job).read({"w": None})["w"][0]
        print(f"the sum of 4 examples was divided by {examples:.2f}")
        return examples != 4


conclude(main)
