"""A healthy worker gets no core amid a step, while another waits up to 3 s for it. It is
declared dead, and that step is dropped. SIGSTOP stands in for the overloaded machine.

With --control `silent_timeout` and `idle_timeout` are raised.
Kind: needless error (a loop over batches would repeat the step)
Needs: an overloaded machine
Promise: docs/promises.md states it as a limit
Cause: silence is all that the coordinator sees of a dead worker, too.
"""

# Open: needless error.
import contextlib
import os
import signal
import subprocess
import sys

import paceline

import verdict

STARVED = """
import signal, sys, paceline
worker = paceline.connect(sys.argv[1])
step = worker.begin()
signal.raise_signal(signal.SIGSTOP)
try:
    step.push({"t": [1]}).wait()
    print("saved")
except paceline.StepDropped as error:
    print("dropped:", error)
"""


def main():
    patience = {"silent_timeout": 60, "idle_timeout": 60} if verdict.CONTROL else {}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", **patience) as job:
        other = paceline.connect(job)
        other.dense("t", 1)
        command = [sys.executable, "-c", STARVED, job]
        starved = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        verdict.need(os.WIFSTOPPED(os.waitpid(starved.pid, os.WUNTRACED)[1]), "it begins a step")
        other.begin().push({"t": [1]})
        with contextlib.suppress(paceline.Unavailable):
            other.begin(timeout=3)
        starved.send_signal(signal.SIGCONT)
        fate = starved.communicate(timeout=120)[0]
    print("its step was", fate)
    verdict.need(fate, "the step has a fate")
    return fate.startswith("dropped")


verdict.conclude(main)
