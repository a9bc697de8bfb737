"""A rank that asks at a barrier after each push, with timeout=0, is never counted there, and never
sees it open.

Rank a waits at barrier 1. Rank b has come to 1 too, and trains on until the barrier opens: it asks
after every push. All its calls raise Unavailable, and rank a waits for ever, though the steps
before b's first call were saved long ago. With --control b waits for each ticket before it asks.

Kind: hang
Needs: plain use
Promise: docs/python.md, worker.barrier: it waits "until every connected worker that has named this
  barrier has come to that number", and "With `timeout=0` it only asks, and does not pause".
Cause: src/client/loop.cc, Worker::barrier. AwaitPushes with timeout 0 throws before Reach, whenever
  any step is unsaved.
"""

import threading
import time

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(shards=2) as job:
        a, b = paceline.connect(job, "a"), paceline.connect(job, "b")
        table = b.dense("t", size=1)
        for worker in (a, b):
            worker.barrier("epoch", 0)
        time.sleep(1)
        waiter = threading.Thread(target=a.barrier, args=("epoch", 1), daemon=True)
        waiter.start()
        for step, batch in b.steps(range(1, 201)):
            asked = batch
            time.sleep(0.05)
            ticket = step.push({table: [1]})
            if CONTROL:
                ticket.wait(30)
            try:
                b.barrier("epoch", 1, timeout=0)
                break
            except paceline.Unavailable:
                pass
        waiter.join(3)
        waits = waiter.is_alive()
        print(
            f"b has asked at barrier 1 {asked} times; a {'still waits' if waits else 'has passed'}"
        )
        return waits


if __name__ == "__main__":
    conclude(main)
