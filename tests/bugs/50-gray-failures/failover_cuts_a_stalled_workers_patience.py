"""Two workers train in lockstep, and one is frozen for 6 s. The other must wait for it, also if the
active coordinator is stopped meanwhile, as in a rolling restart. With --control it is not.

Promise: docs/promises.md (When the fleet goes on without a worker)
"""

import signal
import subprocess
import sys
import tempfile
import time

import psutil

import paceline

from verdict import CONTROL, conclude, need, wait_until

WORKER = """
import sys, time, paceline
worker = paceline.connect(sys.argv[1], sys.argv[2])
table = worker.sparse("t", 1)
for step in worker.steps():
    time.sleep(0.05)
    step.push({table: ([0], [[1]])}, examples=1)
"""


def main():
    folder = tempfile.mkdtemp() + "/job"
    with paceline.local_cluster(1, mode="lockstep", folder=folder, min_workers=2) as job:
        workers = [subprocess.Popen([sys.executable, "-c", WORKER, job, name]) for name in "ab"]
        wait_until(lambda: paceline.status(job)["min_clock"] > 20, "both train")
        nodes = paceline.status(job)["nodes"]
        active = next(it["name"] for it in nodes if it["role"] == "coordinator" and it["leader"])
        running = [(it, it.info["cmdline"] or []) for it in psutil.process_iter(["cmdline"])]
        found = [it for it, words in running if active in words and folder in str(words)]
        need(len(found) == 1, "the active coordinator is found")
        workers[0].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        before = paceline.status(job)["min_clock"]
        if not CONTROL:
            found[0].terminate()
        time.sleep(5)
        status = paceline.status(job)
        workers[0].send_signal(signal.SIGCONT)
        for worker in workers:
            worker.kill()
    print(f"while a was frozen for 6 s, the clock went from {before} to {status['min_clock']}")
    print([(it["name"], it["state"]) for it in status["workers"]])
    return status["min_clock"] > before + 1


conclude(main)
