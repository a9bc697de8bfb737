"""Rows that were prefetched before a barrier are served after it, if the barrier is polled with
timeout=0.

Rank a prefetches a row. Rank b then assigns 7 to it, and comes to the barrier. Rank a polls the
barrier until it opens, and its next step reads 0. With --in-pause, a prefetches inside a paused()
block, b assigns during that block, and the rows are used after the pause. With --control rank a
waits at the barrier.

Kind: wrong answer
Needs: plain use
Promise: docs/python.md (Prefetch and the row cache): "its rows are not used after a pause or a
  barrier".
Cause: src/client/loop.cc. Only Worker::pause calls EarlyRows::OnPause. Worker::barrier with timeout
  0 does not pause, and Worker::resume does not mark what was prefetched during the pause.
"""

# Variants: --in-pause
import sys
import time

import paceline

from verdict import CONTROL, conclude, need


def poll(worker, number):
    try:
        worker.barrier("epoch", number, timeout=0)
        return True
    except paceline.Unavailable:
        time.sleep(0.05)
        return False


def main():
    with paceline.local_cluster(shards=2) as job:
        a, b = paceline.connect(job, "a"), paceline.connect(job, "b")
        table, its = a.sparse("t", dim=1), b.sparse("t", dim=1)
        for worker in (a, b):
            worker.barrier("epoch", 0)
        b.begin().push().wait(30)
        step = a.begin()
        step.read({table: [1]})
        if "--in-pause" in sys.argv and not CONTROL:
            with a.paused():
                a.prefetch({table: [2]})
                time.sleep(1)
                b.assign({its: ([2], [[7]])})
            step.push().wait(30)
        else:
            a.prefetch({table: [2]})
            step.push().wait(30)
            time.sleep(1)
            b.assign({its: ([2], [[7]])})
            poll(b, 1)
            if CONTROL:
                a.barrier("epoch", 1, timeout=30)
            need(any(poll(a, 1) for _ in range(200)), "the barrier opens")
        seen = a.begin().read({table: [2]})[table][0, 0]
        print(f"b assigned 7 before a went on; a reads {seen}")
        a.close(), b.close()
        return seen != 7


if __name__ == "__main__":
    conclude(main)
