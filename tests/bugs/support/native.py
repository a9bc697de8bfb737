"""Workers in C and C++, built against the installed library, that end while a replica is paused."""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import paceline

from verdict import CONTROL, need

LIBRARY = Path(paceline.__file__).parent / "lib" / "libpaceline.so"


def end_in_a_pause(compiler, source, seconds):
    """The program says "ready", and pushes 1 to "t" once its input ends.

    Gives its exit code, what it wrote to standard error, and the value that is saved.
    """
    program = Path(tempfile.mkdtemp()) / "worker"
    build = [*compiler, "-Iinclude", "-", "-x", "none", LIBRARY, "-o", program]
    subprocess.run(build, input=source, text=True, check=True)
    with paceline.local_cluster(1, replicas=1) as job:
        (replica,) = (it["pid"] for it in paceline.status(job)["nodes"] if it["role"] == "replica")
        child = subprocess.Popen(
            ["env", f"LD_PRELOAD={LIBRARY}", program, job, *["control"] * CONTROL],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        need(child.stdout.readline() == b"ready\n", "the worker begins a step")
        os.kill(replica, signal.SIGSTOP)
        child.stdin.close()
        time.sleep(seconds)
        os.kill(replica, signal.SIGCONT)
        said, code = child.stderr.read(), child.wait(60)
        saved = paceline.observe(job).read({"t": None})["t"][0]
    print(f"exit code {code}, steps saved: {saved:.0f} of 1. It said: {said[-500:]}")
    return code, said, saved
