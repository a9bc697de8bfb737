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

# Open: lost data.
import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import sys, numpy as np, paceline
day, limit = map(int, sys.argv[2:])
with paceline.connect(sys.argv[1]) as worker:
    seen = worker.sparse("seen", dim=1)
    for step, items in worker.steps(paceline.Pass("daily", 100, batch=10)):
        if items[0] == limit:
            break
        step.push({seen: (items + 100 * day, np.ones(10))})
"""


def main(job, scratch, control):
    for day, limit in ("0", "100" if control else "50"), ("1", "100"):
        run = subprocess.run(
            [sys.executable, "-c", SCRIPT, str(job), day, limit],
            capture_output=True,
            text=True,
            timeout=100,
        )
        if day == "1" and "daily" in run.stderr:
            print("told:", run.stderr.splitlines()[-1])
            return False
        verdict.need(run.returncode == 0, run.stderr)
    missed = int((paceline.observe(job).read({"seen": range(100, 200)})["seen"] == 0).sum())
    print(f"{missed} of the second day's 100 rows are untrained; its stderr has {run.stderr!r}")
    return missed > 0


verdict.conclude(verdict.on_cluster, main)
