"""A barrier does not wait for a worker that has died, and connecting under a live name replaces it.
When a worker hangs in its own code and is restarted under its name while the old process lingers,
every worker waits at the next barrier for ever, for "w0", though the w0 that the job knows has
reached it. With --control the old process is killed before the new one starts.
"""

import subprocess
import sys
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude

PATIENCE = 30  # Three times idle_timeout.


def worker(job, name, hangs):
    with paceline.connect(job, name) as me:
        table = me.dense("w", 4)
        me.barrier("epochs", 0)
        print("ready", flush=True)
        sys.stdin.readline()
        for step, _ in me.steps(range(10)):
            step.push({table: np.ones(4)})
        if hangs == "hangs":
            print("hung", flush=True)
            time.sleep(3600)  # Such as a stuck read of its data.
        try:
            me.barrier("epochs", 1, timeout=PATIENCE)
            print("passed", flush=True)
        except paceline.Unavailable as error:
            print(error, flush=True)


def main(control):
    started = []

    def start(name, hangs="works"):
        process = subprocess.Popen(
            [sys.executable, __file__, "worker", job, name, hangs],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        started.append(process)
        assert process.stdout.readline() == "ready\n"
        return process

    def go(process):
        process.stdin.write("\n")
        process.stdin.flush()

    with paceline.local_cluster(1, replicas=1) as job:
        try:
            old, other = start("w0", "hangs"), start("w1")
            time.sleep(0.5)
            go(old), go(other)
            assert old.stdout.readline() == "hung\n"
            if control:
                old.kill()
            new = start("w0")
            go(new)
            time.sleep(3)
            print("status waits for:", repr(paceline.status(job)["waiting_for"]))
            seen = [process.stdout.readline().strip() for process in (new, other)]
        finally:
            for process in started:
                process.kill()
                process.wait()
    print("expected: the new w0 and w1 both pass barrier 1; seen:", seen)
    if all(line == "passed" for line in seen):
        return 0
    return 1 if any("at a barrier" in line for line in seen) else 2


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        worker(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
