"""In lockstep, an early stop by the rank that validates holds the others for `start_timeout`.

Both ranks pause after an epoch. Rank 1 goes on, and pushes the next clock. Rank 0 validates, calls
stop_job(), leaves its loop and waits for rank 1 outside the job, as in `dist.barrier()`. Rank 1's
loop does not end for `start_timeout`, 120 s by default, though both are stopped and neither ever
clears the stop. With --control rank 1 does not pause. At d573471f both end at once.

Kind: stall (a regression of d2bebaa5)
Needs: plain use
Promise: docs/python.md, worker.stop_job(): "Ends the loop of every connected worker" (L54)
Cause: Membership::Activity reports PAUSED for a stopped rank that has paused before its next clock,
  even if the only waiter is stopped too, and just wants its last step saved.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import paceline

from verdict import CONTROL, conclude, need

PATIENT = {"silent_timeout": 120, "idle_timeout": 120, "stuck_timeout": 120}
pushed, ended = threading.Event(), threading.Event()


def train(job, rank):
    with paceline.connect(job, f"w{rank}") as worker:
        table = worker.dense("t", size=1)
        for epoch in range(2):
            for step, _ in worker.steps(range(3)):
                step.push({table: [1]})
                if epoch == 1:
                    pushed.set()
            if rank == 0:
                with worker.paused():
                    need(pushed.wait(120), "rank 1 goes on while rank 0 validates")
                    worker.stop_job()
            elif not CONTROL:
                with worker.paused():
                    pass
            if worker.stopped:
                break
        return ended.wait(40) if rank == 0 else ended.set()


def main():
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **PATIENT) as job,
        ThreadPoolExecutor(2) as pool,
    ):
        has_ended, _ = pool.map(lambda rank: train(job, rank), range(2))
    print("rank 1's loop has ended within 40 s of the stop:", has_ended)
    return not has_ended


if __name__ == "__main__":
    conclude(main)
