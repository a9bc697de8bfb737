"""A worker that was paused while a text log grew makes the pass train the log again. It rejoins
with its old listing, and the job takes that older length for how much of the log it has trained.
When the log next grows, every line since the pause is trained a second time. With --control nobody
is paused.
"""

import os
import signal
import subprocess
import sys
import time

import numpy as np

import paceline

from verdict import conclude, on_cluster

WORKER = """
import math, sys, time
import numpy as np, paceline
job, folder, name = sys.argv[1:]
with paceline.connect(job, name) as worker:
    seen = worker.sparse("seen", dim=1)
    for step, lines in worker.steps(paceline.FilePass("clicks", folder, batch=10, wait=math.inf)):
        rows = [int(line.split(",")[0]) for line in lines]
        print(flush=True)
        time.sleep(0.02)
        step.push({seen: (rows, np.ones(len(rows)))})
"""


def main(job, scratch, control):
    written = 0

    def append(count):
        nonlocal written
        with (scratch / "clicks.log").open("a") as file:
            file.writelines(f"{row},some,fields\n" for row in range(written, written + count))
        written += count

    def counts():
        return observer.read({"seen": np.arange(written)})["seen"].ravel()

    def await_training():
        give_up = time.monotonic() + 40
        while not counts().all():
            assert time.monotonic() < give_up, "the workers do not train"
            time.sleep(0.1)

    append(3000)
    command = [sys.executable, "-c", WORKER, job, str(scratch)]
    workers = [subprocess.Popen([*command, name], stdout=subprocess.PIPE) for name in "ab"]
    try:
        assert workers[1].stdout.readline()  # It is in its first step.
        if not control:
            os.kill(workers[1].pid, signal.SIGSTOP)
        observer = paceline.observe(job)
        await_training()
        for _ in range(17):
            append(50)
            await_training()
        os.kill(workers[1].pid, signal.SIGCONT)
        time.sleep(4)
        assert (counts() == 1).all()
        append(50)
        await_training()
        time.sleep(4)
        assert all(worker.poll() is None for worker in workers)
        seen = counts()
    finally:
        for worker in workers:
            worker.kill()
    print(f"expected: each of the log's {written} lines is trained once")
    print(f"seen: {(seen == 0).sum()} never trained, {(seen > 1).sum()} more than once")
    return bool((seen != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
