"""An assign that timed out takes effect after its worker has passed a later barrier.

An editor's assign of 200 MB times out. It gives up and passes a barrier with a trainer. A read then
shows that nothing was assigned. A second later the table holds the assignment, though nobody has
written since. With --control the editor pushes an empty step before the barrier, which withdraws
the assignment.

Kind: wrong answer
Needs: ordinary fault
Promise: L79, docs/python.md (Errors and waits): assign may still take effect after a timeout or
  Ctrl-C, "but only once, and never after anything that the worker does later".
Cause: src/core/protocol/client/command_queue.cc. Only a write, Membership::Push and Leave call
  Supersede, so an abandoned upload goes on for a minute. Worker::barrier (src/client/loop.cc) waits
  for pushes, but not for it.
"""

import contextlib
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

ROWS, DIM = 50_000, 1024


def main():
    with (
        paceline.local_cluster(shards=1, replicas=1, mode="async") as job,
        paceline.connect(job, "editor") as editor,
        paceline.connect(job, "trainer") as trainer,
    ):
        table, observer = editor.sparse("t", DIM), paceline.observe(job)

        def held():
            return float(observer.read({"t": [1]})["t"][0, 0])

        need(held() == 0, "an empty table")
        editor.barrier("edited", 0)
        with contextlib.suppress(paceline.Unavailable):
            trainer.barrier("edited", 1, timeout=1)
        try:
            editor.assign(
                {table: (np.arange(ROWS), np.full((ROWS, DIM), 5, np.float32))}, timeout=0.01
            )
            need(False, "a timeout")
        except paceline.Unavailable:
            pass
        if CONTROL:
            editor.begin().push()
        editor.barrier("edited", 1, timeout=30)
        trainer.barrier("edited", 1, timeout=30)
        at_barrier = held()
        time.sleep(5)
        print(
            f"after the barrier the row was {at_barrier}; with no write since, it is now {held()}"
        )
        return held() != at_barrier


if __name__ == "__main__":
    conclude(main)
