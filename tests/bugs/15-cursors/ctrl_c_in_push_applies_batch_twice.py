"""Steps(batches) hands a batch out again only if its step was dropped. When Ctrl-C arrives while
push() copies its values, the step is pushed and saved, but push() raises and the step gets no
ticket. A script that catches the interrupt and goes on with the loop is handed the batch again, and
it is applied twice. With --control the same signals arrive while the step computes.
"""

import os
import signal
import subprocess
import sys
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude

BATCHES, FLOATS, INTERRUPTED = 12, 10_000_000, (3, 6, 9)


def worker(job, when):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with paceline.connect(job, "w0", host_group="off") as me:
        seen, tower = me.sparse("seen", 1), me.dense("tower", FLOATS)
        gradient, asked = np.ones(FLOATS, np.float32), set()
        loop = me.steps(range(BATCHES))
        while True:
            try:
                for step, batch in loop:
                    if asks := batch in INTERRUPTED and batch not in asked:
                        asked.add(batch)
                        print("now", flush=True)  # The parent presses Ctrl-C a moment later.
                        if when == "compute":
                            time.sleep(5)
                    step.push({seen: ([batch], [1.0]), tower: gradient}, examples=1)
                    if asks:
                        time.sleep(30)  # Until the Ctrl-C, if that is late.
                break
            except KeyboardInterrupt:
                loop.close()  # So that an unpushed step's batch comes again. Then it goes on.


def main(control):
    with paceline.local_cluster(1, replicas=1, durability="memory") as job:
        process = subprocess.Popen(
            [sys.executable, __file__, "worker", job, "compute" if control else "push"],
            stdout=subprocess.PIPE,
        )
        try:
            for _ in process.stdout:
                time.sleep(0.002)
                os.kill(process.pid, signal.SIGINT)
            assert process.wait(60) == 0
        finally:
            process.kill()
        read = paceline.observe(job).read({"seen": np.arange(BATCHES), "tower": None}, timeout=30)
    counts = read["seen"].ravel().astype(int)
    print(
        f"expected: each of {BATCHES} batches applied once; seen: {counts.tolist()}, and a "
        f"tower of {read['tower'][0]}"
    )
    return int((counts != 1).any())


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        worker(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
