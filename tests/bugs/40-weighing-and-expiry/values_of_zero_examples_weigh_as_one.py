"""A push that says examples=0 weighs as one example if its values are not all zeros.

Promise (tables.md): reduce="mean" divides by "a whole clock's examples". Only a push *without*
examples= is said to weigh as one (python.md). A rank with an empty batch still has the gradient of
a penalty on the weights, and then shrinks the fleet's.
Cause: the library takes 0 for "not given", and WeightOf gives 1 to such a step if it has values.

--zeros hands the C API dense zeros with 0 examples, which is all that a C program can say.
--control has the other rank push those values.
"""

# Open: wrong answer.
# Variants: --zeros

import sys

import paceline

from verdict import CONTROL, conclude

# For None, Python sends 0 and leaves no zeros out.
PENALTY, EXAMPLES = (0, None) if "--zeros" in sys.argv else (4, 0)


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep", silent_timeout=60) as job:
        ranks = [paceline.connect(job, f"rank{i}") for i in range(2)]
        for rank in ranks:
            rank.dense("w", 1, optimizer=paceline.SGD(lr=1), reduce="mean")
        full, empty = (rank.begin(60) for rank in ranks)
        full.push({"w": [40 + PENALTY if CONTROL else 40]}, examples=4)
        empty.push({} if CONTROL else {"w": [PENALTY]}, examples=EXAMPLES).wait(60)
        for rank in ranks:
            rank.close()
        examples = (40 + PENALTY) / -paceline.observe(job).read({"w": None})["w"][0]
        print(f"the sum of 4 examples was divided by {examples:.2f}")
        return examples != 4


conclude(main)
