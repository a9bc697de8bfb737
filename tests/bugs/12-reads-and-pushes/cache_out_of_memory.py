"""A worker short of memory gets an error, and is never aborted. Under `ulimit -v`, a worker that
uses cached reads either dies of SIGSEGV in a later call, or gets an error from push() although the
step was pushed and is then applied. The script tries a range of limits, each in a process of its
own. With --control the reads are not cached, under the same limits.
"""

import contextlib
import os
import resource
import subprocess
import sys
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude

FLOATS, ROWS = 8_000_000, 400_000


def worker(job, spare_mb, cached):
    me = paceline.connect(job, host_group="off")
    tower, rows, counts = me.dense("tower", FLOATS), me.sparse("rows", 8), me.sparse("counts", 1)
    gradient, keys, values = (
        np.ones(FLOATS, np.float32),
        np.arange(ROWS),
        np.ones((ROWS, 8), np.float32),
    )
    step = me.begin()
    step.read({counts: [0]}, cached=cached)
    step.push().wait()
    used = int(Path("/proc/self/statm").read_text().split()[0]) * os.sysconf("SC_PAGE_SIZE")
    resource.setrlimit(resource.RLIMIT_AS, (used + (spare_mb << 20), resource.RLIM_INFINITY))
    accepted = 0
    for _ in range(3):
        try:
            step = me.begin(10)
            with contextlib.suppress(paceline.Error):
                step.read({tower: None, rows: keys}, cached=cached, timeout=10)
            ticket = step.push({tower: gradient, rows: (keys, values), counts: ([spare_mb], [1])})
            accepted += 1
            ticket.wait(10)
        except paceline.Error:
            pass
    resource.setrlimit(resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
    with contextlib.suppress(paceline.Error):
        me.close(10)
    print(
        accepted, int(paceline.observe(job).read({counts: [spare_mb]}, timeout=20)[counts].item())
    )


def main(control):
    bad = False
    with paceline.local_cluster(2, replicas=1, mode="async", durability="memory") as job:
        for spare in range(110, 300, 10):
            done = subprocess.run(
                [sys.executable, __file__, "worker", job, str(spare), "no" if control else "yes"],
                capture_output=True,
                text=True,
                timeout=90,
            )
            if done.returncode < 0:
                print(f"{spare} MB to spare: the worker died of signal {-done.returncode}")
                bad = True
                continue
            assert done.returncode == 0, done.stderr
            accepted, applied = map(int, done.stdout.split())
            if applied > accepted:
                print(
                    f"{spare} MB to spare: push() succeeded {accepted} times, but {applied} "
                    "steps were applied"
                )
                bad = True
    print(
        "expected: only errors, and no step applied whose push() failed; seen:",
        "the above" if bad else "that",
    )
    return int(bad)


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        worker(sys.argv[2], int(sys.argv[3]), sys.argv[4] == "yes")
    else:
        conclude(main, CONTROL)
