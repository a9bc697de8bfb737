"""In lockstep, two ranks leave their loops one step apart, as on a time limit. Each logs
worker.cursor, and then meets the other outside Paceline, as in dist.barrier(). The later one's read
stalls until the job gives up on the other (idle_timeout), or raises at its loop's timeout.

Promise: a script that follows 0.8.0's manual keeps working.
Cause: Worker::State::AwaitCursor waits for a clock that the other rank will never push.
Kind: stall.

The control's ranks leave at the same step.
"""
# Open: a worker cannot tell a slow rank from one that waits for it outside Paceline.

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep", idle_timeout=10) as job:
        workers, meeting = [paceline.connect(job, f"r{i}") for i in (0, 1)], threading.Barrier(2)
        tables = [it.sparse("seen", 1) for it in workers]

        def run(rank):
            for step, at in workers[rank].steps(range(50)):
                step.push({tables[rank]: ([at], np.ones(1))}, cursor=b"%d" % (at + 1))
                if step.clock >= 5 + (0 if CONTROL else rank):
                    break
            began = time.monotonic()
            print(workers[rank].cursor)
            meeting.wait()
            return time.monotonic() - began

        waited = max(ThreadPoolExecutor(2).map(run, (0, 1)))
        print(f"reading the cursor took {waited:.1f} s")
        for worker in workers:
            worker.close()
        return waited > 8


conclude(main)
