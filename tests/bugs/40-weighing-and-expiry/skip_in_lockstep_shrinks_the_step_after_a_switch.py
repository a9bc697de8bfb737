"""Two declared ranks take one clock in the default mode, and the job is switched to lockstep. When
one skips its batch, the other's step must be a whole clock. With --control it begins in lockstep.

Promise: docs/modes.md, that lockstep gives one process's result on the joined batches.
"""

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(
        1, replicas=1, mode="lockstep" if CONTROL else None, silent_timeout=60
    ) as job:
        ranks = [paceline.connect(job, f"rank{it}", workers=2) for it in range(2)]
        for rank in ranks:
            rank.dense("w", 1, optimizer=paceline.SGD(1.0), reduce="mean")

        def clock(skips=False):
            before = paceline.observe(job).read({"w": None})["w"][0]
            a, b = (it.begin() for it in ranks)
            tickets = (
                a.push({"w": [-4]}, examples=4),
                b.push() if skips else b.push({"w": [-4]}, examples=4),
            )
            for ticket in tickets:
                ticket.wait()
            return float(paceline.observe(job).read({"w": None})["w"][0] - before), a.bound

        clock()
        paceline.set_mode("lockstep", job)
        while clock()[1] != 0:
            pass
        moves = [clock(skips)[0] for skips in (False, True, False, True)]
        print("moves in lockstep, with every second batch of rank 1 skipped:", moves)
        for rank in ranks:
            rank.close()
    return any(abs(it - 1) > 1e-3 for it in moves)


conclude(main)
