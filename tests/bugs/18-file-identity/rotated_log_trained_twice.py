"""A log is renamed and a new one is started, and the old one's writer takes a moment to finish. If
the pass takes in the new log first, it forgets the old one, and trains all of it again. With
--control the new log has another name.
"""

import subprocess
import sys
import time

import numpy as np

import paceline

from verdict import conclude, on_cluster

WORKER = """
import math, sys
import numpy as np, paceline
with paceline.connect(sys.argv[1]) as worker:
    seen = worker.sparse("seen", dim=1)
    for step, lines in worker.steps(paceline.FilePass("clicks", sys.argv[2], 64, wait=math.inf)):
        step.push({seen: (list(map(int, lines)), np.ones(len(lines)))})
"""


def main(job, scratch, control):
    def append(path, begin, end):
        with path.open("a") as file:
            file.writelines(f"{row}\n" for row in range(begin, end))

    def counts(end):
        return paceline.observe(job).read({"seen": np.arange(end)})["seen"].ravel()

    def await_training(end):
        give_up = time.monotonic() + 30
        while not counts(end).all():
            assert time.monotonic() < give_up, "the worker does not train"
            time.sleep(0.1)

    log, old = scratch / "clicks.log", scratch / "clicks.log.1"
    with paceline.connect(job) as worker:
        worker.sparse("seen", dim=1)
    append(log, 0, 1000)
    process = subprocess.Popen([sys.executable, "-c", WORKER, job, str(scratch)])
    try:
        await_training(1000)
        append(log, 1000, 1010)
        log.rename(old)
        append(scratch / "next.log" if control else log, 2000, 2010)
        for row in range(1010, 1020):  # Requests that were under way, for three seconds.
            append(old, row, row + 1)
            time.sleep(0.3)
        await_training(1020)
        time.sleep(2)
    finally:
        process.kill()
    seen = counts(1020)
    print("expected: each of the old log's 1020 lines is trained once")
    print(f"seen: {(seen > 1).sum()} were trained twice")
    return bool((seen != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
