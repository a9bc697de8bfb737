"""After a drop, a repeated step is saved with a cursor past batches that are not trained.

Promise (python.md, Losing no data): steps(batches) hands out dropped batches again, cursors "carry
that over a restart", and "a step that comes again is saved with the cursor that it had at first".
Kind: lost data, in silence. It takes a death, and a kill within the next few steps.

Cause: Account._take_back keeps a dropped step's cursor only on its last batch, and Step.push falls
back to the script's cursor if the batch in hand has none. The loader has moved on by then. So:
- By default here, the script saves its loader's position with every third step only. The repeat of
  a step that had no cursor falls on such a turn.
- With --extend, every step has a cursor, and accumulates with loop.extend() for as long as it has
  time. The repeat takes fewer batches than the dropped step. Only micro_batches= guards that.

--control leaves out the death.
"""

# Variants: --extend

import os
import signal
import subprocess
import sys
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

BATCHES = 30
EXTEND = "--extend" in sys.argv


class Loader:
    def __init__(self, position):
        self.position = position

    def __iter__(self):
        return self

    def __next__(self):
        if self.position == BATCHES:
            raise StopIteration
        self.position += 1
        return self.position - 1


def train(job, dies, killed_after):
    replica = next(it["pid"] for it in paceline.status(job)["nodes"] if it["role"] == "replica")
    with paceline.connect(job, "w") as worker:
        seen = worker.sparse("seen", 1)
        loader = Loader(int(worker.cursor or 0))
        loop = worker.steps(loader)
        for n, (step, batch) in enumerate(loop, 1):
            keys = [batch]
            has_time = n != killed_after
            while EXTEND and has_time and len(keys) < 3 and loader.position < BATCHES:
                keys.append(loop.extend())
            if dies and n == 4:  # So that steps 4 and 5 are both on their way at the death.
                os.kill(replica, signal.SIGSTOP)
                eviction = subprocess.Popen(["paceline", "evict", "w", "--job", job])
            cursor = b"%d" % loader.position if EXTEND or n % 3 == 0 else None
            ticket = step.push({seen: (keys, np.ones(len(keys)))}, cursor=cursor)
            if dies and n == 5:  # The worker is frozen until the job has declared it dead.
                me = os.getpid()
                thaw = f"sleep 2; kill -CONT {replica}; sleep 2; kill -CONT {me}"
                subprocess.run(f"kill -STOP {me}; {thaw}", shell=True, check=True)
                need(eviction.wait() == 0, "the worker is declared dead")
                while ticket.state == "pending":
                    time.sleep(0.05)
            if n <= 3 or n == killed_after:
                ticket.wait(60)
            if n == killed_after:
                print("saved batches", keys, "with cursor", worker.cursor, flush=True)
                os.kill(os.getpid(), signal.SIGKILL)


def main():
    with paceline.local_cluster(1, replicas=1, silent_timeout=60, idle_timeout=60) as job:
        return bool(launch_twice(job))


def launch_twice(job):
    def launch(*numbers):
        words = [sys.executable, __file__, "train", job, *map(str, numbers), *sys.argv[1:]]
        return subprocess.run(words, timeout=120).returncode

    need(launch(int(not CONTROL), 6) == -signal.SIGKILL, "the first launch is killed")
    need(launch(0, 0) == 0, "the second launch ends")
    counts = paceline.observe(job).read({"seen": np.arange(BATCHES)})["seen"].ravel()
    print("never trained:", np.flatnonzero(counts == 0))
    return (counts == 0).any()


if sys.argv[1:2] == ["train"]:
    train(sys.argv[2], int(sys.argv[3]), int(sys.argv[4]))
else:
    conclude(main)
