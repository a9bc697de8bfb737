"""A worker's assign() times out, and the worker is frozen before it hears that it was applied.
Another worker saves a step, and the job runs so many commands that it forgets the outcome. The
first worker repeats the call until it succeeds, as the manual says it may, and that erases the
step. With --control the job runs few commands.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import paceline

from verdict import CONTROL, conclude

THREADS, SNAPSHOTS = 32, 1 if CONTROL else 150  # Each snapshot takes two commands.

WORKER = """
import contextlib, sys, paceline
with paceline.connect(sys.argv[1], "a") as worker:
    table = worker.dense("t", 1, values=[5])
    print("ready", flush=True)
    input()
    with contextlib.suppress(paceline.Unavailable):
        worker.assign({table: [0]}, timeout=0.3)
    print("timed out", flush=True)
    input()
    while True:
        try:
            worker.assign({table: [0]})
            break
        except paceline.Unavailable as error:
            print(error, file=sys.stderr)
"""


def take_snapshots(job):
    observer = paceline.observe(job)
    for _ in range(SNAPSHOTS):
        with contextlib.suppress(paceline.Unavailable), observer.snapshot():
            pass


def main():
    with paceline.local_cluster(1, replicas=1, mode="async") as job:

        def value():
            return paceline.observe(job).read({"t": None})["t"][0]

        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        first = subprocess.Popen([sys.executable, "-c", WORKER, job], **pipes)
        assert first.stdout.readline() == "ready\n"
        nodes = paceline.status(job)["nodes"]

        def send(number, role):
            for node in nodes:
                if node["role"] == role:
                    os.kill(node["pid"], number)

        send(signal.SIGSTOP, "etcd")  # The call's round is logged, and cannot be committed.
        print(file=first.stdin, flush=True)
        assert first.stdout.readline() == "timed out\n"
        first.send_signal(signal.SIGSTOP)
        send(signal.SIGKILL, "coordinator")  # Or its answer would wait in the worker's socket.
        send(signal.SIGCONT, "etcd")
        subprocess.run(["paceline", "up", "--job", job], check=True, stdout=subprocess.DEVNULL)
        give_up = time.monotonic() + 30
        while value() != 0:
            if time.monotonic() > give_up:
                print("the worker was frozen before it had sent the call")
                return False
        with paceline.connect(job, "b") as second:
            table = second.dense("t", 1)
            for step, _ in second.steps([None]):
                step.push({table: [1]})
        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(take_snapshots, [job] * THREADS))
        first.send_signal(signal.SIGCONT)
        first.communicate("\n")
        assert first.returncode == 0
        print(f"expected 1, from the step that followed the assign of 0; seen {value()}")
        return value() != 1


if __name__ == "__main__":
    conclude(main)
