"""Ctrl-C interrupts a wait, and paused() gives up the clock only until its block ends. If Ctrl-C
arrives while paused() waits for the worker's pushes, and they are saved within the next 0.1 s, the
interrupt is raised but the pause stays. Every later step of that worker is refused with "is
paused", and Python has no call to resume it. With --control the interrupt comes inside the block.
"""

import os
import signal
import threading
import time

import paceline

from verdict import CONTROL, conclude


def main(control):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with paceline.local_cluster(1, replicas=1, mode="lockstep", durability="memory") as job:
        for _attempt in range(5):
            with paceline.connect(job) as me, paceline.connect(job) as other:
                mine, others = me.begin(20), other.begin(20)
                mine.push()
                later = threading.Timer(0.04, others.push)  # This ends the round, and so the wait.
                interrupt = threading.Timer(
                    0.5 if control else 0.02, os.kill, (os.getpid(), signal.SIGINT)
                )
                try:
                    later.start(), interrupt.start()
                    with me.paused():
                        time.sleep(5)
                except KeyboardInterrupt:
                    later.join()
                try:
                    me.begin(20)
                except ValueError as error:
                    print("expected: a step, since the block is over; seen:", error)
                    return 1
    print("expected and seen: the worker could go on")
    return 0


if __name__ == "__main__":
    conclude(main, CONTROL)
