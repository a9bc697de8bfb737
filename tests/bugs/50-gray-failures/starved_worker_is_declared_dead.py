"""A healthy worker gets no core amid a step, while another waits for it. SIGSTOP stands in for the
overloaded machine. Silence looks like death, so that step is dropped. Its ticket must say so, and
its next step must be saved. With --control it gets a core after 3 s, and both steps are saved.

Promise: docs/promises.md (When the fleet goes on without a worker)
"""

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
worker.begin().push({"t": [10]}).wait()
"""


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        other = paceline.connect(job)
        other.dense("t", 1)
        command = [sys.executable, "-c", STARVED, job]
        starved = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        verdict.need(os.WIFSTOPPED(os.waitpid(starved.pid, os.WUNTRACED)[1]), "it begins a step")
        other.begin().push({"t": [1]})
        with contextlib.suppress(paceline.Unavailable):
            other.begin(timeout=3 if verdict.CONTROL else 120)
        starved.send_signal(signal.SIGCONT)
        other.close()
        fate = starved.communicate(timeout=120)[0]
        held = paceline.observe(job).read({"t": None})["t"][0]
    print(f"its step was {fate}, and the job holds {held}")
    expected = ("saved", 12) if verdict.CONTROL else ("dropped", 11)
    return not fate.startswith(expected[0]) or held != expected[1]


verdict.conclude(main)
