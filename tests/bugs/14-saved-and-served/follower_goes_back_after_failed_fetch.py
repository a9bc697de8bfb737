"""A follower's fetch of one version is cut short by an outage of over 30 s, and the rows that have
come stay in its copy. Its next look shares an older snapshot, which somebody else holds. That has a
lower clock, so it takes it for a rollback and clears its tables, but fetches only changes. Every
later fetch fails, and it serves its old version for ever. With --control the outage is short.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude

ROWS, DIM, INTERVAL = 40_000, 250, 30
JOB = Path(tempfile.mkdtemp(), "job")


def link(rate):
    shape = f"tc qdisc replace dev lo root tbf rate {rate} burst 256k latency 20ms"
    subprocess.run(shape.split(), check=True)


def sleep_until(moment):
    """A machine that is too busy to keep to these times only misses the bug."""
    time.sleep(max(moment - time.monotonic(), 0))


def main():
    up = ["paceline", "up", "--job", JOB, "--shards", "1", "--replicas", "1"]
    subprocess.run(up, check=True, capture_output=True)
    replica = int((JOB / "run/shard0-a.pid").read_text().split()[0])
    keys, ones = np.arange(ROWS), np.ones((ROWS, DIM), np.float32)
    worker, observer = paceline.connect(JOB), paceline.observe(JOB)
    table = worker.sparse("rows", DIM)
    follower = paceline.follow(JOB, interval=INTERVAL)
    look = time.monotonic() - follower.staleness + INTERVAL

    sleep_until(look - 4)
    worker.begin().push({table: (keys[:10], ones[:10])}).wait()
    older = observer.snapshot()
    worker.begin().push({table: (keys, ones)}).wait()
    newer = observer.snapshot()
    link("100mbit")
    sleep_until(look + 1)
    newer.close()
    time.sleep(0.5)
    os.kill(replica, signal.SIGSTOP)
    link("100gbit")
    time.sleep(3 if CONTROL else 33)
    os.kill(replica, signal.SIGCONT)

    time.sleep(6)
    older.close()
    worker.begin().push({table: (keys[:10], ones[:10])}).wait()
    try:
        total = follower.wait(90).read({"rows": keys})["rows"][:, 0].sum()
    except paceline.Unavailable as error:
        print("expected: the follower goes on once the job is back; seen:", error)
        return True
    print(f"expected: the rows add up to {ROWS + 20}; seen: {total:g}")
    return total != ROWS + 20


if __name__ == "__main__":
    conclude(main)
