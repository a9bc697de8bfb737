"""In lockstep, a rank that clears an early stop and closes still waits for `start_timeout`.

Both ranks pause. Rank 1 pushes the next clock, and rank 0 stops the job and waits for it outside
the job. Rank 1 catches Stopped, calls clear_stop() and closes. With --control it does not clear.

Kind: stall (what is left of early_stop_holds_the_other_ranks.py; 0.8.0 ends at once)
Needs: plain use
Promise: docs/python.md, worker.stop_job(): "Ends the loop of every connected worker"
Cause: Pushers::GoOnWithout in coordinator/worker_watch.cc needs every pusher to be stopped still,
  even one that is leaving.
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
        for step, _ in worker.steps(range(3)):
            step.push({table: [1]})
        with worker.paused():
            if rank == 0:
                need(pushed.wait(120), "rank 1 goes on while rank 0 validates")
                worker.stop_job("phase")
        if rank == 0:
            return ended.wait(30)
        try:
            while True:
                worker.begin().push({table: [1]})
                pushed.set()
        except paceline.Stopped:
            if not CONTROL:
                worker.clear_stop()
    return ended.set()


def main():
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **PATIENT) as job,
        ThreadPoolExecutor(2) as pool,
    ):
        has_ended, _ = pool.map(lambda rank: train(job, rank), range(2))
    print("rank 1 has closed within 30 s of the stop:", has_ended)
    return not has_ended


conclude(main)
