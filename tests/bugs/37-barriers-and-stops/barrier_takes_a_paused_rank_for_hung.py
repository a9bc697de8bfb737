"""A barrier opens without a healthy rank that validates in paused(), after a second's silence.

Two ranks in lockstep pause before one clock, and rank 0 validates for long. While rank 1 waits for
it, rank 0 is frozen through a change of coordinator, and is declared dead. It then beats again,
still in paused(). Rank 1 ends its epoch, and `idle_timeout` after that death its barrier opens,
though rank 0 is connected, does not hang and has not come. With --control rank 0 is not frozen.

Kind: wrong answer
Needs: an ordinary fault: a pause of over `silent_timeout` with no connection to the coordinator
Promise: docs/python.md (L55, L56): a barrier waits for "every connected worker that has named" it,
  and gives up only one that is silent for `idle_timeout`, or hangs. CHANGELOG.md, 0.9.0: "A barrier
  no longer opens without a rank".
Cause: Usher::Judge (coordinator/usher.cc) takes a dead worker to hang while its count of steps and
  its activity stay the same, even if that activity is PAUSED. A paused worker does not rejoin by
  itself.
"""

import os
import signal
import subprocess
import sys

import paceline

from verdict import CONTROL, conclude, need

RANK_0 = """
import sys, paceline
with paceline.connect(sys.argv[1], "w0", host_group="off") as worker:
    worker.barrier("epoch", 0)
    worker.begin().push()
    with worker.paused():
        print("validating", flush=True)
        sys.stdin.read()
"""


def main():
    with (
        paceline.local_cluster(1, mode="lockstep", min_workers=2) as job,
        paceline.connect(job, "w1", host_group="off") as worker,
        subprocess.Popen(
            [sys.executable, "-c", RANK_0, job], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as rank_0,
    ):
        worker.barrier("epoch", 0)
        worker.begin().push()
        with worker.paused():
            need(rank_0.stdout.readline(), "rank 0 validates")
        if not CONTROL:
            rank_0.send_signal(signal.SIGSTOP)
            for node in paceline.status(job)["nodes"]:
                if node["role"] == "coordinator" and node["leader"]:
                    os.kill(node["pid"], signal.SIGKILL)
            worker.begin().push().wait(120)
            rank_0.send_signal(signal.SIGCONT)
        try:
            worker.barrier("epoch", 1, timeout=25)
        except paceline.Unavailable as error:
            print("the barrier stays shut:", error)
            return False
        need(rank_0.poll() is None, "rank 0 runs")
        print("the barrier has opened, while rank 0 still validates")
        subprocess.run(["paceline", "events", "--job", job], check=False)
        return True


if __name__ == "__main__":
    conclude(main)
