"""With previews, a primary takes a fifth more than its memory_mb for a tower that the job has
accepted.

Servers have memory_mb = 300. Six workers train one Adam tower of 30 MB, which takes 90 MB with its
state, and ask for previews. A control group would kill the primary, and then its successor. With
--control they ask for none.

Kind: broken promise
Needs: plain use
Promise: T44, docs/flow-control.md (Memory): a replica "measures the whole process" against its
  memory, and can pass it only if its shard is nearly full; O54: a dense table that would not fit is
  refused when it is declared.
Cause: src/core/protocol/replica/previewer.cc, Previewer::MakePreview, copies the towers with their
  optimizer state, and keeps hints and earlier previews, without asking MemoryAccount. From reading:
  the memory was not profiled.
"""

import multiprocessing
import re
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

MEMORY_MB, FLOATS = 300, 7_500_000
JOB = Path(tempfile.mkdtemp(), "job")
mp = multiprocessing.get_context("fork")


def cli(*words):
    subprocess.run(["paceline", *words, "--job", JOB], check=True, capture_output=True)


def train(i, previews):
    with paceline.connect(JOB, f"w{i}", host_group="off") as worker:
        tower = worker.dense("tower", FLOATS, optimizer=paceline.Adam(lr=0.001))
        gradient = np.random.default_rng(i).normal(size=FLOATS).astype(np.float32)
        for step, _ in worker.steps(range(30)):
            previews[i] += step.read({tower: None}, preview=not CONTROL).previewed
            time.sleep(0.1)
            step.push({tower: gradient}, examples=100)


def main():
    cli("up", "--shards", "1")
    cli("down")
    file = JOB / "job.toml"
    text, found = re.subn(r"memory_mb = \d+", f"memory_mb = {MEMORY_MB}", file.read_text())
    file.write_text(text if found else text + f"\n[resources]\nmemory_mb = {MEMORY_MB}\n")
    cli("up")
    previews = mp.Array("i", 6)
    workers = [mp.Process(target=train, args=(i, previews)) for i in range(6)]
    [each.start() for each in workers]
    [each.join(90) for each in workers]
    need(all(each.exitcode == 0 for each in workers), "the workers end")
    pids = [file.read_text().split()[0] for file in sorted(JOB.glob("run/shard*.pid"))]
    texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    peaks = [int(re.search(r"VmHWM:\s+(\d+)", text)[1]) >> 10 for text in texts]
    print(f"{sum(previews)} previews; the replicas peaked at {peaks} MB of {MEMORY_MB}")
    print("warnings:", paceline.status(JOB)["warnings"])
    return max(peaks) > 1.1 * MEMORY_MB


if __name__ == "__main__":
    conclude(main)
