"""A rollback's command is killed half way, and the manual says to run it again. A checkpoint with
`--keep` that was under way ends meanwhile, and removes the one that was being restored, so the
half-cleared job can no longer go back to it. With --control the command is not killed.
"""

import fcntl
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

ROWS = 2_000_000


def main():
    folder = Path(tempfile.mkdtemp())
    oldest = folder / "checkpoint-000001"
    with paceline.local_cluster(1, replicas=1) as job:

        def begin(*words):
            return subprocess.Popen(["paceline", *map(str, words), "--job", job])

        with paceline.connect(job) as worker:
            worker.sparse("t", dim=8, values=(np.arange(ROWS), np.ones((ROWS, 8), np.float32)))
        for _ in range(2):
            need(begin("checkpoint", folder, "--keep", 2).wait() == 0, "a checkpoint")

        # The lease holds the third up just before it rotates, as a slow file system might.
        signal.signal(signal.SIGIO, signal.SIG_IGN)
        with open(oldest / "index") as index:
            fcntl.fcntl(index, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            third = begin("checkpoint", folder, "--keep", 2)
            while fcntl.fcntl(index, fcntl.F_GETLEASE) == fcntl.F_WRLCK and third.poll() is None:
                time.sleep(0.01)
            third.send_signal(signal.SIGSTOP)

        rollback = begin("restore", oldest, "--replace")
        while not CONTROL and rollback.poll() is None:
            if "restore" in paceline.status(job).get("waiting_for", ""):
                rollback.kill()
        was_killed = rollback.wait() == -signal.SIGKILL
        third.send_signal(signal.SIGCONT)
        third.wait()
        print("the series now has", *sorted(path.name for path in folder.iterdir()))
        # If it was killed only after its last command, its checkpoint is no longer needed.
        if was_killed and oldest.exists():
            need(begin("restore", oldest, "--replace").wait() == 0, "the rollback's second run")
        try:
            return paceline.observe(job).read({"t": [1, ROWS - 1]}, timeout=30)["t"].min() != 1
        except paceline.Unavailable as error:
            print("expected that the rollback can be finished; seen:", error)
            return True


if __name__ == "__main__":
    conclude(main)
