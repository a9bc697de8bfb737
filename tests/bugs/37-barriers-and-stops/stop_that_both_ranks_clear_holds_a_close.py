"""In lockstep, a rank's close still waits for `start_timeout` if the stopping rank clears its stop.

As cleared_stop_holds_a_ranks_close.py, but both ranks call clear_stop(), as ranks with one script
do. With --control only rank 1 does.

Kind: stall
Needs: plain use
Promise: docs/python.md, worker.stop_job(): "Ends the loop of every connected worker"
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
            if not CONTROL:
                worker.clear_stop()
            return ended.wait(30)
        try:
            while True:
                worker.begin().push({table: [1]})
                pushed.set()
        except paceline.Stopped:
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
