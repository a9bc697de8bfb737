"""A rank stays at a barrier that all have come to, if another passes it first and then begins that
barrier anew.

Two ranks call one function several times. It names the barrier with 0, meets at 1, 2 and 3, and
calls leave_barrier(). The rank that passes 3 first is back at 0 before the other has been told. So
the other stays at 3 of the old run, and the first passes 1 and 2 of the new run alone. There is no
fault and no error. With --control each rank sleeps for half a second between two runs.

Kind: wrong answer (and a hang, if the first rank waits for the other in any other way)
Needs: plain use
Promise: L55 and L57, docs/python.md: a barrier waits until all that have named it have come to that
  number, and "takes up to 0.3 s".
Cause: src/core/protocol/coordinator/companies.cc, Review. It computes `reached_by_all_` afresh
  every 40 ms from the present beats, while a waiter gets a view only every 0.15 to 0.2 s. Nothing
  remembers that a barrier had opened for a rank that has yet to hear of it.
"""

import threading
import time

import paceline

from verdict import CONTROL, conclude, need

RUNS, EPOCHS = 6, 3


def rank(job, name, came, passed):
    with paceline.connect(job, name) as worker:
        for run in range(RUNS):
            worker.barrier("epoch", 0)
            for epoch in range(1, EPOCHS + 1):
                time.sleep(1)  # The epoch's work.
                came[run, epoch, name] = time.monotonic()
                worker.barrier("epoch", epoch)
                passed[run, epoch, name] = time.monotonic()
            worker.leave_barrier()
            time.sleep(0.5 if CONTROL else 0)


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        came, passed, ranks = {}, {}, []
        for name in "ab":
            ranks.append(threading.Thread(target=rank, args=(job, name, came, passed), daemon=True))
            ranks[-1].start()
            time.sleep(0.1)
        [each.join(50) for each in ranks]
        need(passed, "a barrier opens")
        late = False
        for run, epoch, name in sorted(came):
            both = max(came.get((run, epoch, each), float("inf")) for each in "ab")
            after = passed.get((run, epoch, name), time.monotonic()) - both
            late = late or after > 2
            if not 0 <= after <= 2:
                print(
                    f"run {run}: {name} passed barrier {epoch} {after:+.1f} s from when both had "
                    f"come"
                )
        return late


if __name__ == "__main__":
    conclude(main)
