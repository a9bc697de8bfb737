"""When the promoted export that a follower has loaded is removed, its `staleness` grows
(docs/serving.md). With --control the file goes before the follower has loaded it.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import paceline

from verdict import CONTROL, conclude

SERVER = """
import sys, paceline
follower = paceline.follow(sys.argv[1], promoted=True)
print(flush=True)
for _ in sys.stdin:
    print(follower.staleness, flush=True)
"""


def main():
    folder = Path(tempfile.mkdtemp())
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        worker.assign({worker.sparse("ads", 1): ([7], [[1]])})
        for name in ("monday", "tuesday"):
            paceline.export(folder / name, job)
        paceline.promote(folder / "monday", job)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        server = subprocess.Popen([sys.executable, "-c", SERVER, job], **pipes)
        server.stdout.readline()
        if CONTROL:
            os.kill(server.pid, signal.SIGSTOP)
        paceline.promote(folder / "tuesday", job)
        time.sleep(5)
        (folder / "tuesday").unlink()
        os.kill(server.pid, signal.SIGCONT)
        for _ in range(75):
            time.sleep(1)
            print(file=server.stdin, flush=True)
            if (staleness := float(server.stdout.readline())) > 10:
                break
        print(f"expected: staleness grows past 10 s; seen: {staleness:.1f}")
        return staleness <= 10


if __name__ == "__main__":
    conclude(main)
