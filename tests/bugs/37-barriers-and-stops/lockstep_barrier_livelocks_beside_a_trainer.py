"""In lockstep, a barrier that all of its ranks have reached stays shut for as long as another
worker trains.

24 ranks meet at a barrier. One more worker, which has never named it, trains on. The ranks are
parked, called back so that the barrier may open, and parked again by the trainer's next push, over
and over. With --control the job has a bound of 3.

Kind: hang
Needs: plain use
Promise: docs/python.md, worker.barrier: it waits "until every connected worker that has named this
  barrier has come to that number"; C50, docs/modes.md (Pausing).
Cause: src/core/protocol/coordinator/companies.cc, Companies::HoldForParked, holds the barrier
  unless all its ranks are live at one moment. WorkerWatch::HasStalled asks each that has rejoined
  to park again, since a worker that did not pause has pushed the clock (Pushers::GoOnWithout).
"""

import multiprocessing
import time

import paceline

from verdict import CONTROL, conclude, need

RANKS, BARRIERS, PATIENCE = 24, 8, 15
mp = multiprocessing.get_context("fork")


def trainer(job):
    with paceline.connect(job, "trainer") as worker:
        table = worker.dense("t", size=1)
        for step in worker.steps():
            time.sleep(0.01)
            step.push({table: [1]})


def rank(job, i, named, came, passed):
    with paceline.connect(job, f"rank{i}") as worker:
        table = worker.dense("t", size=1)
        worker.barrier("epoch", 0)
        with worker.paused():
            named.wait(60)
            time.sleep(1)
        for number in range(1, BARRIERS + 1):
            for step, _ in worker.steps(range(3 + i)):
                step.push({table: [1]})
            came[i] = number
            worker.barrier("epoch", number)
            passed[i] = number
        time.sleep(100)


def main():
    with paceline.local_cluster(shards=2, mode=3 if CONTROL else "lockstep") as job:
        named, came, passed = mp.Barrier(RANKS), mp.Array("i", RANKS), mp.Array("i", RANKS)
        mp.Process(target=trainer, args=(job,), daemon=True).start()
        for i in range(RANKS):
            mp.Process(target=rank, args=(job, i, named, came, passed), daemon=True).start()

        def wait(counts, number, seconds):
            began = time.monotonic()
            while min(counts) < number and time.monotonic() < began + seconds:
                time.sleep(0.01)
            return time.monotonic() - began

        for number in range(1, BARRIERS + 1):
            need(wait(came, number, 60) < 60, "all ranks come to the barrier")
            took = wait(passed, number, PATIENCE)
            print(
                f"all came to barrier {number}; {took:.1f} s later "
                f"{sum(n >= number for n in passed)} have passed it"
            )
            if took >= PATIENCE:
                return True
        return False


if __name__ == "__main__":
    conclude(main)
