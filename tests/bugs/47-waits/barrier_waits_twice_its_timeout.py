"""barrier(timeout=T) can wait for almost 2 T.

In lockstep, a rank pushes and calls barrier(timeout=5). Its step is saved after 4.5 s, when the
other rank pushes. The barrier then starts its 5 s again. With --control the other rank pushes at
once.

Kind: broken promise
Needs: plain use
Promise: P5, docs/promises.md, "Every wait ends by its timeout"; L76, docs/python.md.
Cause: src/client/loop.cc, Worker::barrier gives the whole timeout to pause(), and computes a new
  deadline for the wait after it. Worker::close in src/client/worker.cc computes two deadlines in
  the same way.
"""

import threading
import time

import paceline

from verdict import CONTROL, conclude, need


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        a, b = paceline.connect(job, "a"), paceline.connect(job, "b")
        for worker in (a, b):
            worker.dense("t", 1)
            worker.barrier("epoch", 0)
        first, second = a.begin(), b.begin()
        first.push({"t": [1]})
        threading.Timer(0 if CONTROL else 4.5, second.push, [{"t": [1]}]).start()
        start = time.monotonic()
        try:
            a.barrier("epoch", 1, timeout=5)
            need(False, "the barrier stays shut")
        except paceline.Unavailable:
            took = time.monotonic() - start
        print(f"barrier(timeout=5) raised after {took:.1f} s")
        return took > 7


if __name__ == "__main__":
    conclude(main)
