"""A process of `transform=` that is killed while it hands back a batch ends the loop with an error
(docs/data.md). The control kills one that is not writing to its pipe.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import CONTROL, conclude, need, wait_until

TIMEOUT = 5


def work(job, home):
    def features(table):
        time.sleep(0.05)
        return np.ones((len(table), 2048), np.float32)  # 8 MB.

    files = paceline.FilePass("clicks", f"{home}/clicks", 1024, transform=features, processes=2)
    with paceline.connect(job) as worker:
        for count, (step, _) in enumerate(worker.steps(files, timeout=TIMEOUT)):
            step.push()
            Path(home, "steps").write_text(str(count + 1))


def children(pid):
    tasks = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(each) for task in tasks for each in task.read_text().split()]


def is_writing(pid):
    return "pipe_write" in Path(f"/proc/{pid}/wchan").read_text()


def kill_one(worker, while_writing):
    """The worker is paused for a moment, as by a busy machine, so that the choice is no race."""
    for _ in range(200):
        need(worker.poll() is None, "the worker still trains")
        worker.send_signal(signal.SIGSTOP)
        time.sleep(0.002 if not while_writing else 0.1)
        before = children(worker.pid)
        chosen = [pid for pid in before if is_writing(pid) == while_writing]
        if not while_writing:
            chosen = [pid for pid in chosen if "sleep" in Path(f"/proc/{pid}/wchan").read_text()]
        if chosen:
            os.kill(chosen[0], signal.SIGKILL)
        worker.send_signal(signal.SIGCONT)
        if chosen:
            return
        time.sleep(0.03)
    os.kill(children(worker.pid)[0], signal.SIGKILL)  # Results may no longer go by a pipe.


def main():
    home = Path(tempfile.mkdtemp())
    (home / "clicks").mkdir()
    pq.write_table(
        pa.table({"id": np.arange(300_000)}), home / "clicks/a.parquet", row_group_size=50_000
    )
    with paceline.local_cluster(1, replicas=1) as job:
        worker = subprocess.Popen([sys.executable, __file__, "--work", job, str(home)])
        wait_until((home / "steps").exists, "the first step")
        kill_one(worker, while_writing=not CONTROL)
        steps, since = None, time.monotonic()
        while worker.poll() is None and time.monotonic() < since + 8 * TIMEOUT:
            if (now := (home / "steps").read_text()) != steps:
                steps, since = now, time.monotonic()
            time.sleep(0.2)
        if worker.poll() is not None:
            print(f"the worker has ended with {worker.returncode}")
            return False
        print(
            f"no step and no error for {8 * TIMEOUT} s after step {steps}, with timeout={TIMEOUT}"
        )
        worker.kill()
        return True


if "--work" in sys.argv:
    work(*sys.argv[2:4])
else:
    conclude(main)
