"""Local_cluster ends with its process, even a killed one, and deletes its data. If that process had
forked a child which is still alive, such as a data loader's or a pool's, the cluster goes on
running after the kill for as long as the child does. With --control there is no child.
"""

import os
import signal
import subprocess
import sys
import time

from verdict import CONTROL, conclude

OWNER = """
import os, sys, time, paceline
with paceline.local_cluster(1, replicas=1) as job:
    child = os.fork() if sys.argv[1] == "fork" else -1
    if child == 0:
        time.sleep(90)
        os._exit(0)
    print(child, job, flush=True)
    time.sleep(90)
"""


def is_gone_within(job, seconds):
    end = time.monotonic() + seconds
    while os.path.exists(job) and time.monotonic() < end:
        time.sleep(0.2)
    return not os.path.exists(job)


def main(control):
    owner = subprocess.Popen(
        [sys.executable, "-c", OWNER, "plain" if control else "fork"],
        stdout=subprocess.PIPE,
        text=True,
    )
    child, job = owner.stdout.readline().strip().split(" ", 1)
    owner.kill()
    owner.wait()
    gone = is_gone_within(job, 20)
    answers = (
        not gone
        and subprocess.run(["paceline", "status", "--job", job], capture_output=True).returncode
        == 0
    )
    if int(child) > 0:
        os.kill(int(child), signal.SIGKILL)
    assert is_gone_within(job, 30), "the cluster did not end even then"
    print(
        f"expected: the cluster ends with its killed owner; seen after 20 s: ended={gone}, "
        f"still answers={answers}"
    )
    return int(not gone)


if __name__ == "__main__":
    conclude(main, CONTROL)
