"""After a `break`, the others go on without the worker, which is parked and loses nothing. If the
loop is over batches with prefetch=, and is left before the step's first read, a reference cycle
keeps it open. The worker still counts as inside a step, so the fleet waits for it (10 s with
catch_up=False) and it is then declared dead. With --control the loop has no prefetch=.
"""

import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude


def leaver(job, control):
    with paceline.connect(job, "leaver") as me:
        table = me.sparse("t", 1)
        prefetch = None if control == "yes" else lambda keys: {table: keys}
        for step, keys in me.steps([[n] for n in range(100)], prefetch=prefetch, catch_up=False):
            if keys == [20]:
                break
            step.read({table: keys})
            step.push({table: (keys, [1.0])})
        print("left", flush=True)
        sys.stdin.readline()  # Other work, such as validation.


def main(control):
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job, "other") as me:
        process = subprocess.Popen(
            [sys.executable, __file__, "leaver", job, "yes" if control else "no"],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        try:
            with me.paused():
                assert process.stdout.readline() == "left\n"
            begun = time.monotonic()
            for _ in range(30):
                me.begin(60).push().wait(60)
            took = time.monotonic() - begun
            state = next(
                each["state"]
                for each in paceline.status(job)["workers"]
                if each["name"] == "leaver"
            )
        finally:
            process.kill()
    print(
        f"expected: the worker that left its loop is parked; seen: it is {state}, and the "
        f"other's 30 steps took {took:.1f} s"
    )
    return int(state == "dead")


if __name__ == "__main__":
    if sys.argv[1:2] == ["leaver"]:
        leaver(*sys.argv[2:])
    else:
        conclude(main, CONTROL)
