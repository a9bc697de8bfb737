"""The guard against overflow uses a table's declared rate, not the one that `paceline lr` set.
So a push that docs/tables.md says is refused is saved, and sends the weight to the largest float.
With --scale, lr=0 and a huge lr_scale make a NaN rate, which does the same to a gradient of 1."""

# Variants: --scale

import sys

import paceline

from verdict import CONTROL, conclude


def main(control):
    by_scale = "--scale" in sys.argv
    rate = 0 if by_scale else 1e10
    with paceline.local_cluster(1, mode="lockstep") as job, paceline.connect(job) as worker:
        table = worker.dense("t", 1, optimizer=paceline.SGD(lr=rate if control or by_scale else 1))
        boundary = paceline.set_lr(rate, job)["boundary"]
        while (step := worker.begin()).clock < boundary:
            step.push().wait(60)
        print("expected: the push is refused" + (", or leaves 0" if by_scale else ""))
        try:
            if by_scale:
                step.push({table: [1]}, examples=64, lr_scale=1 if control else 1e308).wait(60)
            else:
                step.push({table: [1e30]}).wait(60)
        except ValueError as refusal:
            print("seen:", refusal)
            return 0
        weight = paceline.observe(job).read({table: None})[table].item()
    print("seen: saved, and the weight is", weight)
    return 0 if weight == 0 else 1


if __name__ == "__main__":
    conclude(main, CONTROL)
