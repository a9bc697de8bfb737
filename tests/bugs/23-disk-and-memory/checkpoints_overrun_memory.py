"""Servers have `memory_mb = 400`, and a table of 112 MB. Three checkpoints or exports to a slow
destination overlap while the job trains. All copy from the same backup, which keeps the old rows
for each apart, so it needs four times its shard's memory, not twice. With --control there is one.
Each must also end well once its destination recovers. With --dense the model is in dense tables.
"""

# Variants: --dense

import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

MEMORY_MB, ROWS, DIM = 400, 112_000, 250
DENSE = "--dense" in sys.argv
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
    if DENSE:
        adam = paceline.Adam(lr=0.1)  # Its state is two thirds of the 112 MB.
        parts = [worker.dense(f"part{n}", ROWS * DIM // 120, optimizer=adam) for n in range(40)]
    else:
        table = worker.sparse("rows", DIM)

    def train(some):
        if DENSE:
            update = {parts[some[0] * 40 // ROWS]: ones.ravel()[: ROWS * DIM // 120]}
        else:
            update = {table: (some, ones[: len(some)])}
        worker.begin().push(update).wait()

    for some in np.split(keys, 40):
        train(some)
    copies = []
    for number in range(1 if CONTROL else 3):
        out = JOB.parent / f"saved{number}"
        copy = subprocess.Popen(["paceline", "checkpoint", out, "--job", JOB])
        while not any(it.stat().st_size > 2e6 for it in JOB.parent.glob(f"{out.name}*/*/shard*")):
            need(copy.poll() is None, "the checkpoint is under way")
        copy.send_signal(signal.SIGSTOP)  # Its destination is slow.
        copies.append(copy)
        for some in np.split(keys, 40) if DENSE else [keys[:10]]:
            train(some)
    for some in np.split(keys, 40):
        train(some)
    time.sleep(2)
    print(f"expected: no replica passes {MEMORY_MB} MB. Their peaks:", peaks())
    for copy in copies:
        copy.send_signal(signal.SIGCONT)
    codes = [copy.wait() for copy in copies]
    print("the checkpoints ended with", codes)
    return max(peaks()) > MEMORY_MB or any(codes)


if __name__ == "__main__":
    conclude(main)
