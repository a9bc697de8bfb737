"""In async, after a faster worker has left, a table with a short expiry fills its shard, which then
refuses every step for good.

A quick worker takes 300 steps and closes. The other pushes 1 MB of new rows a step, with
expire_after=5, so about 6 MB should be alive. Nothing expires, and the shard is full at 50 MB.
Refused steps then evict nothing, since all those rows count as pushed in the latest clock. With
--control the quick worker takes one step.

Kind: hang
Needs: plain use
Promise: T19 and T20, docs/tables.md (Expiry): the oldest rows "go until there is room, so workers
  that catch `PushRefused` and go on get past it".
Cause: src/core/protocol/ledger/ledger.cc, Ledger::CountTraining: a clock number ages rows only the
  first time that any worker trains it. EvictOneClock (crowding.cc) spares all rows of the present
  TrainingClock.
"""

import re
import subprocess
import tempfile
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude

JOB = Path(tempfile.mkdtemp(), "job")


def cli(*words):
    subprocess.run(["paceline", *words, "--job", JOB], check=True, capture_output=True)


def main():
    cli("up", "--shards", "1", "--mode", "async")
    cli("down")
    file = JOB / "job.toml"
    text, found = re.subn(r"memory_mb = \d+", "memory_mb = 100", file.read_text())
    file.write_text(text if found else text + "\n[resources]\nmemory_mb = 100\n")
    cli("up")
    slow = paceline.connect(JOB, "slow")
    table = slow.sparse("t", 250, expire_after=5)
    with paceline.connect(JOB, "quick") as quick:
        other = quick.dense("other", 1)
        for step, _ in quick.steps(range(1 if CONTROL else 300)):
            step.push({other: [1]})
    saved = []
    for n in range(200):
        try:
            slow.begin(30).push({table: (np.arange(1000) + 1000 * n, np.ones((1000, 250)))}).wait(
                30
            )
            saved.append(n)
        except paceline.PushRefused:
            pass
    print(f"{len(saved)} of 200 steps were saved; the last of them was step {saved[-1]}")
    return saved[-1] < 100


if __name__ == "__main__":
    conclude(main)
