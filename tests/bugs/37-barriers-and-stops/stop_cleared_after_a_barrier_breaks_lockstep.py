"""In lockstep, a rank trains alone after a barrier, if the stop is cleared after it and not before.

Two ranks end a phase by stop_job(), meet at a barrier, call clear_stop() and train on. That is the
safe order, since only after the barrier has every rank heard of the stop. Rank 0 takes a checkpoint
just after the barrier. It is parked at once, and rank 1 takes those clocks alone, at twice the
weight. With --control rank 0 calls clear_stop() before it takes the checkpoint.

Kind: wrong answer (other weights than one process's, in silence)
Needs: plain use. It is what is left of cleared_stop_breaks_lockstep.py
Promise: docs/modes.md (C50): after a barrier "all take the next clock together". CHANGELOG.md,
  0.9.0: "`clear_stop()` no longer lets one rank in lockstep train alone".
Cause: WorkerWatch::HasStalled (coordinator/worker_watch.cc) parks a STOPPED worker as soon as
  anyone waits, even if it has just passed a barrier with the waiter, and both have the same
  `paused_at`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import paceline

from verdict import CONTROL, conclude

PATIENT = {"silent_timeout": 120, "idle_timeout": 120, "stuck_timeout": 120}


def train(job, rank):
    with paceline.connect(job, f"w{rank}") as worker:
        table = worker.sparse("w", 1, optimizer=paceline.SGD(lr=1), reduce="mean")
        worker.barrier("phase", 0)
        for step in worker.steps():
            step.push()
            if rank == 0 and step.clock == 3:
                worker.stop_job("phase")
        worker.barrier("phase", 1, timeout=120)
        if CONTROL:
            worker.clear_stop()
        if rank == 0:
            paceline.checkpoint(f"{job}/saved", job)
            time.sleep(2)  # As for a larger model.
        worker.clear_stop()
        for step, batch in worker.steps(range(3), timeout=120):
            step.push({table: ([3 * rank + batch], [-1])}, examples=1)


def main():
    with paceline.local_cluster(1, mode="lockstep", min_workers=2, **PATIENT) as job:
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda rank: train(job, rank), range(2)))
        rows = paceline.observe(job).read({"w": list(range(6))})["w"].ravel()
    print(f"the examples have moved their rows by {rows}, and one process gives 0.5")
    return bool((rows != 0.5).any())


if __name__ == "__main__":
    conclude(main)
