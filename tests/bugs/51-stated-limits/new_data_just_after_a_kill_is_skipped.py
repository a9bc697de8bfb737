"""A run is killed halfway through a pass with no fingerprint. One with new data under that name
comes within `idle_timeout`. It is let in, and skips half of its data. The control has fingerprints.

Promise: docs/python.md (Losing no data): each item is trained exactly once
"""

import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import os, sys, numpy as np, paceline
day, told = map(int, sys.argv[2:])
data = paceline.Pass("daily", 100, batch=10, **({"fingerprint": f"day {day}"} if told else {}))
with paceline.connect(sys.argv[1]) as worker:
    seen = worker.sparse("seen", dim=1)
    for step, items in worker.steps(data):
        if day == 0 and items[0] == 50:
            os.kill(os.getpid(), 9)
        step.push({seen: (items + 100 * day, np.ones(10))}).wait()
"""


def main(job, control):
    def launch(day):
        command = [sys.executable, "-c", SCRIPT, job, day, str(int(control))]
        return subprocess.run(command, capture_output=True, text=True)

    verdict.need(launch("0").returncode == -9, "the kill")
    second = launch("1")
    is_refused = "InvalidArgument" in second.stderr
    verdict.need(is_refused or second.returncode == 0, second.stderr)
    trained = int(paceline.observe(job).read({"seen": range(100, 200)})["seen"].sum())
    print(f"{trained} of the 100 new rows are trained; refused: {is_refused}")
    return trained != (0 if is_refused else 100)


def on_cluster():
    with paceline.local_cluster(1, replicas=1, silent_timeout=15, idle_timeout=60) as job:
        return main(job, verdict.CONTROL)


verdict.conclude(on_cluster)
