"""In lockstep, two ranks leave their loops one step apart, as on a time limit. Each logs
worker.cursor, and then meets the other outside Paceline, as in dist.barrier(). The later one's read
waits until the job gives up on the other, which takes stuck_timeout. Both cursors are right.

This is a stated limit: docs/python.md, Losing no data. The control's ranks leave at the same step.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(
        1, replicas=1, mode="lockstep", stuck_timeout=10, idle_timeout=600
    ) as job:
        workers, meeting = [paceline.connect(job, f"r{i}") for i in (0, 1)], threading.Barrier(2)
        tables = [it.sparse("seen", 1) for it in workers]

        def run(rank):
            for step, at in workers[rank].steps(range(50)):
                step.push({tables[rank]: ([at], np.ones(1))}, cursor=b"%d" % (at + 1))
                if step.clock >= 5 + (0 if CONTROL else rank):
                    break
            began = time.monotonic()
            is_right = workers[rank].cursor == b"%d" % (at + 1)
            meeting.wait()
            return time.monotonic() - began, is_right

        waits, are_right = zip(*ThreadPoolExecutor(2).map(run, (0, 1)), strict=True)
        print(f"reading the cursor took {max(waits):.1f} s")
        for worker in workers:
            worker.close()
        return max(waits) > 60 or not all(are_right)


conclude(main)
