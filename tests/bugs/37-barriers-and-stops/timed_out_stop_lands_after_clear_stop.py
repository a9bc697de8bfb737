"""A stop_job() that timed out takes effect after the same worker's later clear_stop().

A shard's replicas are paused for a moment, so stop_job(timeout=1) at the end of a first phase
raises Unavailable. The worker calls clear_stop() and begins its second phase. The stop then
commits, and that loop ends with most of its batches untrained. With --control no replica is paused.

Kind: wrong answer
Needs: an ordinary fault, and a timeout on stop_job() that is not followed by a repeat
Promise: docs/python.md (L79): a call that changes the job may still take effect after a timeout,
  "but only once, and never after anything that the worker does later".
Cause: src/client/loop.cc, Worker::clear_stop, forgets `unfinished_stop` and neither withdraws the
  command nor waits for its outcome, as a pause or a barrier does.
"""

import contextlib
import os
import signal
import threading

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(1) as job, paceline.connect(job, "w0") as worker:
        table = worker.dense("t", size=1)
        worker.begin().push({table: [1]}).wait(120)
        nodes = [] if CONTROL else paceline.status(job)["nodes"]
        replicas = [node["pid"] for node in nodes if node["role"] == "replica"]
        for pid in replicas:
            os.kill(pid, signal.SIGSTOP)
        with contextlib.suppress(paceline.Unavailable):
            worker.stop_job("phase", timeout=120 if CONTROL else 1)
        for pid in replicas:  # Later, so that clear_stop() may wait for them.
            threading.Timer(1, os.kill, (pid, signal.SIGCONT)).start()
        worker.clear_stop()
        trained = set()
        for step, batch in worker.steps(range(50), timeout=120):
            step.push({table: [1]})
            trained.add(batch)
        print(f"after clear_stop(), the loop trained {len(trained)} of 50 batches")
        return len(trained) < 50


if __name__ == "__main__":
    conclude(main)
