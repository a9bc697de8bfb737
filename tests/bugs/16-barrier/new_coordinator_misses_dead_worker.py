"""A worker that has lost a step validates before a barrier. The coordinator is killed, and its
successor hears the other worker first, and lets it pass. With --control the coordinator stays."""

import os
import signal
import time

import paceline

from forks import mp, start, wait
from rig import CLI, sh
from verdict import CONTROL, conclude


def validate(job, is_validating):
    slow = paceline.connect(job, name="slow")
    slow.barrier("epoch", 0)
    sh(f"{CLI} evict slow --job {job}")
    is_validating.set()
    time.sleep(500)


def main():
    with paceline.local_cluster(1, idle_timeout=200) as job:
        is_validating = mp.Event()
        slow = start(validate, job, is_validating)
        wait(is_validating)
        quick = paceline.connect(job, name="quick")
        os.kill(slow.pid, signal.SIGSTOP)
        for node in paceline.status(job)["nodes"]:
            if node["role"] == "coordinator" and node["leader"] and not CONTROL:
                os.kill(node["pid"], signal.SIGKILL)
        quick.dense("t", 1)  # Waits for the successor.
        try:
            quick.barrier("epoch", 1, timeout=3)
        except paceline.Unavailable:
            return False
        finally:
            slow.kill()
    return True


if __name__ == "__main__":
    conclude(main)
