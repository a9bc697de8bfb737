"""Steps that a full shard refuses age its rows, so that expiry makes room. But they age every
table alike. While a table with a long `expire_after` fills the shard, one with a short one loses
all its rows, even those that every step pushes to, though nothing was trained. With --control the
worker stops at the first refusal.
"""

import re
import subprocess
import tempfile
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

KEYS = 40_000


def cli(*words):
    subprocess.run(["paceline", *words], check=True, capture_output=True)


def main(job):
    cli("up", "--job", job, "--shards", "1", "--replicas", "1", "--mode", "lockstep")
    cli("down", "--job", job)
    file = Path(job, "job.toml")
    text, found = re.subn(r"memory_mb = \d+", "memory_mb = 64", file.read_text())
    file.write_text(text if found else text + "\n[resources]\nmemory_mb = 64\n")
    cli("up", "--job", job)
    worker = paceline.connect(job)
    items = worker.sparse("items", dim=1, expire_after=10_000)
    users = worker.sparse("users", dim=1, expire_after=10)
    saved = refused = 0
    while refused < (1 if CONTROL else 20):
        need(saved < 1000, "the shard fills")
        fresh = np.arange(saved * KEYS, (saved + 1) * KEYS)
        try:
            worker.begin(60).push({items: (fresh, np.ones(KEYS)), users: ([7], [1.0])}).wait(60)
            saved += 1
        except paceline.PushRefused:
            refused += 1
        except paceline.StepDropped:
            pass
    seen = paceline.observe(job).read({users: [7]})[users].item()
    print(f"expected: a row with all {saved} saved pushes; seen: {seen:g}")
    return seen != saved


if __name__ == "__main__":
    conclude(main, f"{tempfile.mkdtemp()}/job")
