"""Servers have `memory_mb = 400`, and a table of 112 MB. Three checkpoints or exports to a slow
destination overlap while the job trains. All copy from the same backup, which keeps the old rows
for each apart, so it needs four times its shard's memory, not twice. With --control there is one.
"""

# Open: expected to fail.

import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

MEMORY_MB, ROWS, DIM = 400, 112_000, 250
JOB = Path(tempfile.mkdtemp(), "job")


def cli(*words):
    subprocess.run(["paceline", *words, "--job", JOB], check=True, capture_output=True)


def peaks():
    pids = [file.read_text().split()[0] for file in sorted(JOB.glob("run/shard*.pid"))]
    texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return [int(re.search(r"VmHWM:\s+(\d+)", text)[1]) >> 10 for text in texts]


def main():
    cli("up", "--shards", "1")
    cli("down")
    file = JOB / "job.toml"
    text, found = re.subn(r"memory_mb = \d+", f"memory_mb = {MEMORY_MB}", file.read_text())
    file.write_text(text if found else text + f"\n[resources]\nmemory_mb = {MEMORY_MB}\n")
    cli("up")
    keys, ones = np.arange(ROWS), np.ones((ROWS, DIM), np.float32)
    worker = paceline.connect(JOB)
    table = worker.sparse("rows", DIM)

    def train(some):
        worker.begin().push({table: (some, ones[: len(some)])}).wait()

    for some in np.split(keys, 40):
        train(some)
    for number in range(1 if CONTROL else 3):
        out = JOB.parent / f"saved{number}"
        copy = subprocess.Popen(["paceline", "checkpoint", out, "--job", JOB])
        while not any(it.stat().st_size > 2e6 for it in JOB.parent.glob(f"{out.name}*/shard*")):
            need(copy.poll() is None, "the checkpoint is under way")
        copy.send_signal(signal.SIGSTOP)  # Its destination is slow.
        train(keys[:10])
    for some in np.split(keys, 40):
        train(some)
    time.sleep(2)
    print(f"expected: no replica passes {MEMORY_MB} MB. Their peaks:", peaks())
    return max(peaks()) > MEMORY_MB


if __name__ == "__main__":
    conclude(main)
