"""A laggard in async that takes every clock misses all but the last 63 changes of rate.

With --control there are 60 in place of 70.

Promise: docs/cli.md: `lr` changes the rate at a boundary
Cause: Ledger::SetRateOf keeps kPendingRatesKept rates of a table.
"""

# Open: wrong answer.
import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(1, replicas=1, mode="async", idle_timeout=60) as job:
        fast, slow = paceline.connect(job, "fast"), paceline.connect(job, "slow")
        fast.dense("w", 1, optimizer=paceline.SGD(lr=1))
        boundaries = []
        for change in range(60 if CONTROL else 70):
            fast.begin(60).push().wait(60)
            boundaries.append(paceline.set_lr(2 + change, job)["boundary"])
        while (step := slow.begin(60)).clock < boundaries[0]:
            step.push().wait(60)
        print("the rate at the first boundary is", step.lr("w"))
        return step.lr("w") != 2


conclude(main)
