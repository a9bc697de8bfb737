"""A job with one replica trains a dense model of 60 MB, of the 100 that are allowed. A checkpoint
is ended with Ctrl-C, and the operator runs it again. Nothing overlaps, yet it fails after eight
tries: the abandoned image is the older, so it stays and each new one gives way. With --control the
first checkpoint is left to end.
"""

import contextlib
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

JOB = Path(tempfile.mkdtemp(), "job")
SIZE = 500_000


def cli(*words):
    return subprocess.run(["paceline", *words, "--job", JOB], capture_output=True, text=True)


def main():
    need(cli("up", "--shards", "1", "--replicas", "1").returncode == 0, "up")
    cli("down")
    file = JOB / "job.toml"
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 200"))
    need(cli("up").returncode == 0, "up again")
    worker = paceline.connect(JOB)
    adam = paceline.Adam(lr=0.1)
    parts = [worker.dense(f"part{n}", SIZE, optimizer=adam) for n in range(10)]
    ones = np.ones(SIZE, np.float32)

    def train():
        while True:
            worker.begin(60).push({parts[0]: ones}).wait(60)
            time.sleep(0.01)

    threading.Thread(target=train, daemon=True).start()
    first = subprocess.Popen(
        ["paceline", "checkpoint", JOB.parent / "first", "--job", JOB],
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    if not CONTROL:
        with contextlib.suppress(FileNotFoundError):  # It may end first.
            while not any(it.stat().st_size > 2e6 for it in JOB.parent.glob("first*/*/shard*")):
                need(not first.poll(), "the checkpoint is under way")
        first.send_signal(signal.SIGINT)
    need(first.wait() in (0, -signal.SIGINT), "the first checkpoint's end")
    began = time.monotonic()
    second = cli("checkpoint", JOB.parent / "second")
    seconds = time.monotonic() - began
    print(f"expected: it is saved. Seen: exit {second.returncode} after {seconds:.1f} s")
    print(second.stderr[-600:])
    return second.returncode != 0 or "starting the checkpoint again" in second.stderr


if __name__ == "__main__":
    conclude(main)
