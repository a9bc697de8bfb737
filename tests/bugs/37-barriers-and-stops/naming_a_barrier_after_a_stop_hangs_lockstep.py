"""In lockstep, barrier(name, 0) never returns if this rank pushed one step more before a stop.

Rank b calls stop_job(), when rank a has just pushed the next clock. Rank a then names a barrier,
which should return "once the job has recorded that". It waits for as long as b stays connected and
does not pause, so for ever if b waits for a in a collective. No timeout of the job's ends it. With
--control a first waits for its ticket, which takes a moment. In 0.8.0 the call takes 0.2 s.

Kind: hang
Needs: plain use
Promise: L55 and L57; docs/python.md, `worker.barrier`.
Cause: src/client/barriers.cc, AwaitOpening, neither pauses for number 0 nor says that it waits for
  a commit, yet the seat moves only once the step is settled. The coordinator parks a stopped
  worker, or gives up a hung one, only if somebody is seen to wait (WorkerWatch::HasStalled).
"""

import paceline

from verdict import CONTROL, conclude


def main():
    patience = {"stuck_timeout": 5, "start_timeout": 5, "idle_timeout": 5}
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patience) as job,
        paceline.connect(job, "a") as a,
        paceline.connect(job, "b") as b,
    ):
        rows = {"t": ([1], [[1]])}
        for rank in a, b:
            rank.sparse("t", dim=1)
        for ticket in [rank.begin().push(rows) for rank in (a, b)]:
            ticket.wait(60)
        last = a.begin().push(rows)
        b.stop_job()
        if CONTROL:
            last.wait(20)
        b.barrier("end", 0)
        try:
            a.barrier("end", 0, timeout=20)
        except paceline.Unavailable as error:
            print(error)
            return True
        return False


if __name__ == "__main__":
    conclude(main)
