"""In lockstep, a rank that calls barrier() with a step open gets "saved" tickets for steps that are
never applied.

Two ranks have 3 and 8 batches an epoch, and meet at a barrier at the top of the loop's body when
the epoch changes. The short rank is parked there while the other takes 5 more clocks. Its next 5
steps are then acknowledged at once (ticket.wait() returns), and no shard ever holds them. There is
no fault and no error. With --control the barrier is called between two steps. With --paused the
barrier is only polled between steps (timeout=0), and a later paused() in a step does it.

Kind: lost data
Needs: plain use
Promise: P1, docs/promises.md; docs/python.md, "A step that is unpushed at a pause ... is dropped if
  the others have gone on. A loop over batches hands its batch out again".
Cause: src/core/protocol/client/membership.cc. OnView rejoins on `fleet.unpark()` while `open_`
  still holds the old member's step. Push tests only `state_ == kLive`, not `open_->member ==
  member_`, so it sends the old clock as the new member and sets `next_clock_` back. Settle calls
  every step below the record's next_clock saved, and so is each later step until the worker's clock
  has caught up with the record's.
"""

# Variants: --paused
import contextlib
import sys
import threading
import time

import paceline

from verdict import CONTROL, conclude, need

SIZES, PAUSED = {"short": 3, "long": 8}, "--paused" in sys.argv


def rank(job, name, base, acknowledged, done):
    size = SIZES[name]
    with paceline.connect(job, name) as worker:
        table = worker.sparse("seen", dim=1)
        worker.barrier("epoch", 0)
        time.sleep(1)  # Both have named the barrier.
        epoch = 0
        for step, batch in worker.steps(range(size + 8)):
            if not CONTROL and batch >= size and epoch == 0:
                epoch = 1
                if PAUSED and name == "short":
                    with worker.paused():
                        time.sleep(3)  # It validates.
                else:
                    worker.barrier("epoch", 1, timeout=60)
            ticket = step.push({table: ([base + batch], [[1]])})
            try:
                ticket.wait(60)
                acknowledged.append(base + batch)
            except paceline.StepDropped:
                pass  # A right answer. The loop hands the batch out again.
            if batch == size - 1 and CONTROL:
                worker.barrier("epoch", 1, timeout=60)
            elif batch == size - 1 and PAUSED and name == "short":
                with contextlib.suppress(paceline.Unavailable):
                    worker.barrier("epoch", 1, timeout=0)
    done.append(name)


def main():
    with paceline.local_cluster(shards=2, mode="lockstep", min_workers=2) as job:
        acknowledged, done = [], []
        ranks = [
            threading.Thread(
                target=rank, args=(job, name, 100 * i, acknowledged, done), daemon=True
            )
            for i, name in enumerate(SIZES)
        ]
        [each.start() for each in ranks]
        [each.join(100) for each in ranks]
        need(len(done) == 2, "both ranks end")
        held = paceline.observe(job).read({"seen": acknowledged})["seen"][:, 0]
        wrong = {key: float(n) for key, n in zip(acknowledged, held, strict=False) if n != 1}
        print(f"{len(acknowledged)} steps were acknowledged; not applied exactly once: {wrong}")
        return bool(wrong)


if __name__ == "__main__":
    conclude(main)
