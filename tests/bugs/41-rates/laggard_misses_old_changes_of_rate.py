"""A laggard in async that takes every clock must miss no change of rate. The job keeps 63 for it,
and refuses further ones until it has caught up.

With --control there are 60 in place of 70.

Promise: docs/cli.md: `lr` changes the rate at a boundary
"""

import paceline

from verdict import CONTROL, conclude, need


def main():
    with paceline.local_cluster(1, replicas=1, mode="async", idle_timeout=60) as job:
        fast, slow = paceline.connect(job, "fast"), paceline.connect(job, "slow")
        fast.dense("w", 1, optimizer=paceline.SGD(lr=1))
        rates = {}
        for change in range(60 if CONTROL else 70):
            fast.begin(60).push().wait(60)
            try:
                rates[paceline.set_lr(2 + change, job)["boundary"]] = 2 + change
            except paceline.Error as error:
                need(change >= 63 and "'slow'" in str(error), "a refusal names the laggard")
        seen = {}
        while (step := slow.begin(60)).clock <= max(rates):
            seen[step.clock] = step.lr("w")
            step.push().wait(60)
        paceline.set_lr(1, job)
        print("the laggard's rates, by clock:", seen)
        return any(seen[boundary] != rate for boundary, rate in rates.items())


conclude(main)
