"""A worker that knows of its eviction must not block in close() while the job is down.

It has trained its own batches, or with --barrier it belongs to a barrier. With --frozen the
servers are paused instead. With --control the job stays up.

Kind: hang
Needs: an ordinary fault
Promise: close() waits for the worker's steps and releases its clock, and this worker has neither
"""

# Variants: --barrier --frozen
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import paceline

import verdict


def main(job, _, control):
    worker = paceline.connect(job, "w")
    worker.dense("t", 1)
    if "--barrier" in sys.argv:
        worker.barrier("epoch", 0)
    else:
        for step, _ in worker.steps(range(3)):
            step.push({"t": [1]})
    subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
    worker.tables()
    freezes = "--frozen" in sys.argv and not control
    frozen = [node["pid"] for node in paceline.status(job)["nodes"] if freezes and node["pid"]]
    for pid in frozen:
        os.kill(pid, signal.SIGSTOP)
    if not control and not freezes:
        subprocess.run(["paceline", "down", "--job", job], check=True)
    closing = ThreadPoolExecutor().submit(worker.close)
    hangs = not wait([closing], 40).done
    for pid in frozen:
        os.kill(pid, signal.SIGCONT)
    print("close() still waits after 40 s" if hangs else f"close() raised {closing.exception()}")
    return hangs or closing.exception()


verdict.conclude(verdict.on_patient_cluster, main)
