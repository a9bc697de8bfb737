"""A job's only worker, with no name, is killed and started again at once. Its steps must have their
whole weight in async. With --patient the job has silent_timeout=30, and the restart comes after
2 s. The control waits until the first process is given up.

Promise: docs/modes.md, that a job's only worker trains as in lockstep.
"""

# Variants: --patient

import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude

SCRIPT = """
import os, sys, paceline
with paceline.connect(sys.argv[1]) as worker:
    table = worker.dense("w", 1, optimizer=paceline.SGD(1.0), reduce="mean")
    for step, items in worker.steps(paceline.Pass("p", 2000, 10, fingerprint="x")):
        step.read({table: None})
        ticket = step.push({table: [-len(items)]}, examples=len(items))
        if sys.argv[2] == "dies" and items[0] == 100:
            ticket.wait()
            os.kill(os.getpid(), 9)
"""


def main():
    patient = {"silent_timeout": 30} if "--patient" in sys.argv else {}
    with paceline.local_cluster(1, replicas=1, mode="async", **patient) as job:
        subprocess.run([sys.executable, "-c", SCRIPT, job, "dies"])
        time.sleep((12 if patient else 2) if CONTROL else 2 if patient else 0)
        subprocess.run([sys.executable, "-c", SCRIPT, job, "lives"], check=True)
        moved = paceline.observe(job).read({"w": None})["w"][0]
    print(f"200 steps of 1 have moved the weight by {moved:.1f}")
    return abs(moved - 200) > 5


conclude(main)
