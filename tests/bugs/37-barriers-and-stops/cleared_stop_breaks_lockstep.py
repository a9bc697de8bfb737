"""In lockstep, after stop_job() and clear_stop(), the first rank to begin again trains alone, even
after a barrier.

Two ranks end a phase by stop_job(), as in early stopping. Both call clear_stop(), and meet at a
barrier. One takes a second to start its next loader. It is parked at once, though it is neither
paused nor stopped, and the other takes those clocks alone. So under reduce="mean" each example
moves its row by 1 where DDP gives 0.5. With --paused both ranks validate in paused() in place of
the barrier. With --control the first phase ends without a stop.

Kind: wrong answer
Needs: plain use
Promise: C50 and C49, docs/modes.md (Pausing): after a barrier "all take the next clock together",
  as do ranks that all pause before one clock; C39.
Cause: src/core/protocol/client/membership.cc. Activity() says STOPPED while `stops() >
  stops_at_begin_`, which only the next TryBegin ends, and ClearStop does not.
  WorkerWatch::HasStalled parks a STOPPED worker as soon as anyone waits.
"""

# Variants: --paused
import sys
import threading
import time

import paceline

from verdict import CONTROL, conclude, need

AFTER = 4


def rank(job, i, together, done):
    with paceline.connect(job, f"rank{i}") as worker:
        table = worker.sparse("t", dim=1, optimizer=paceline.SGD(lr=1), reduce="mean")
        worker.barrier("phase", 0)
        time.sleep(1)
        for step, _ in worker.steps(range(3)):
            step.push({table: ([999], [[-1]])}, examples=1)
        together.wait(30)
        if i == 0 and not CONTROL:
            worker.stop_job("phase")
        while not (worker.stopped or CONTROL):
            time.sleep(0.01)
        worker.clear_stop()
        if "--paused" in sys.argv:
            with worker.paused():
                together.wait(30)
                time.sleep(0.5 + i)
        else:
            worker.barrier("phase", 1, timeout=30)
            time.sleep(i)  # Its loader starts.
        for step, key in worker.steps(range(AFTER * i, AFTER * (i + 1))):
            step.push({table: ([key], [[-1]])}, examples=1)
    done.append(i)


def main():
    with paceline.local_cluster(shards=2, mode="lockstep", min_workers=2) as job:
        together, done = threading.Barrier(2), []
        ranks = [
            threading.Thread(target=rank, args=(job, i, together, done), daemon=True)
            for i in (0, 1)
        ]
        [each.start() for each in ranks]
        [each.join(60) for each in ranks]
        need(len(done) == 2, "both ranks end")
        rows = paceline.observe(job).read({"t": range(2 * AFTER)})["t"][:, 0]
        print(f"expected 0.5 for each example of the second phase; seen {rows}")
        return bool((rows != 0.5).any())


if __name__ == "__main__":
    conclude(main)
