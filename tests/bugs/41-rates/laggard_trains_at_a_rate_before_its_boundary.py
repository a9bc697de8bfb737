"""After 64 `paceline lr` commands that a laggard in async has yet to reach, it gets a future rate.

Promise (cli.md): `lr` changes the rate at a boundary, and `step.lr` is the rate of that clock.
Kind: wrong answer. It takes a schedule that an operator's script drives, and a worker far behind
that does not catch up.

The job refuses the changes that it cannot keep, and the rate in force must stay.

--control makes 60 changes in place of 70.
"""

import paceline

from verdict import CONTROL, conclude, need


def main():
    with paceline.local_cluster(1, replicas=1, mode="async", idle_timeout=60) as job:
        fast, slow = paceline.connect(job, "fast"), paceline.connect(job, "slow")
        fast.dense("w", 1, optimizer=paceline.SGD(lr=1), age_aware=False)
        step = slow.begin(60)
        for _ in range(20):
            fast.begin(60).push()
        before, boundaries = step.lr("w"), []
        for i in range(60 if CONTROL else 70):
            fast.begin(60).push().wait(60)
            try:
                boundaries.append(paceline.set_lr(2 + i, job)["boundary"])
            except paceline.InvalidArgument as error:
                need(i >= 63 and "'slow'" in str(error), "a refusal names the laggard")
        need(step.clock < boundaries[0], "the laggard is before every boundary")
        step.push({"w": [1]}).wait(60)
        fast.close()
        slow.close()
        used = -paceline.observe(job).read({"w": None})["w"][0]
        print(f"clock {step.clock} has rate {before} until {boundaries[0]}, and trained at {used}")
        return used != before


conclude(main)
