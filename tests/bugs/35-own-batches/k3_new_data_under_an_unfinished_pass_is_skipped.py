"""A daily script with one pass name and no fingerprint skips part of today's data if yesterday's
run was cut short. Nothing is said.

With --control yesterday's run finishes, and today's is refused.
Kind: lost data
Needs: plain use (a reused name, and a run that ends early, as at a time limit)
Promise: L43 (docs/python.md, Losing no data): each item is trained exactly once. That page asks for
  a name a day, and L45 guards only a finished pass.
Cause: a pass with no fingerprint is refused only if it was finished before the worker connected
  (src/client/loop.cc).
"""

# Variants: --killed
import subprocess
import sys
import time

import paceline

import verdict

SCRIPT = """
import os, sys, numpy as np, paceline
day, limit, dies = map(int, sys.argv[2:])
with paceline.connect(sys.argv[1]) as worker:
    seen = worker.sparse("seen", dim=1)
    for step, items in worker.steps(paceline.Pass("daily", 100, batch=10)):
        if items[0] == limit:
            if dies:
                os.kill(os.getpid(), 9)
            break
        step.push({seen: (items + 100 * day, np.ones(10))}).wait()
"""


def launch(job, *arguments):
    command = [sys.executable, "-c", SCRIPT, str(job), *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=100)


def main(job, scratch, control):
    first = launch(job, "0", "100" if control else "50", str(int("--killed" in sys.argv)))
    verdict.need(first.returncode in (0, -9), first.stderr)
    while any(it["state"] not in ("dead", "left") for it in paceline.status(job)["workers"]):
        time.sleep(0.1)  # By the next day, the job has given a killed worker up.
    second = launch(job, "1", "100", "0")
    trained = int(paceline.observe(job).read({"seen": range(100, 200)})["seen"].sum())
    print(f"{trained} of the second day's 100 rows are trained; its stderr has {second.stderr!r}")
    is_refused = second.returncode == 1 and "InvalidArgument: pass 'daily'" in second.stderr
    return trained != (0 if is_refused else 100)


verdict.conclude(verdict.on_cluster, main)
