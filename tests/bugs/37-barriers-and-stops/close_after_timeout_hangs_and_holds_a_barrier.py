"""close() never returns, and the others' barrier never opens, if a write had timed out before it.

A worker has named a barrier. The job is rolled back, and the worker has not stepped since. Its
assign times out, so it closes. It then hangs for good, and the other rank waits for it at the
barrier for good. With --control the assign has no timeout. 0.8.0 closes in both cases.

Kind: hang
Needs: ordinary fault
Promise: L56, docs/python.md: one that closes "is not waited for"; `close` withdraws such a write.
Cause: src/core/protocol/client/membership.cc. Leave() takes a dead member to kLeft at once, and
  AdvanceSeats holds back the leaving of its seats for the stray write. OnView returns early in
  kLeft, so nothing ever advances them. Worker::close waits for `!holds_seats`, and beats on.
"""

import tempfile
import threading

import paceline

from verdict import CONTROL, conclude, need, wait_until


def main():
    with paceline.local_cluster(1, replicas=1, mode="async", idle_timeout=3) as job:
        leaver, other = paceline.connect(job, "leaver"), paceline.connect(job, "other")
        table = leaver.sparse("t", dim=1)
        leaver.barrier("epoch", 0)
        other.barrier("epoch", 0)
        saved = tempfile.mkdtemp() + "/saved"
        paceline.checkpoint(saved, job)
        paceline.restore(saved, job, replace=True)
        wait_until(lambda: leaver.rolled_back_at, "the worker hears of the rollback")
        try:
            leaver.assign({table: ([1], [[5]])}, timeout=None if CONTROL else 0)
            need(CONTROL, "a timeout")
        except paceline.Unavailable:
            pass
        closing = threading.Thread(target=leaver.close, daemon=True)
        closing.start()
        try:
            other.barrier("epoch", 1, timeout=25)
        except paceline.Unavailable as error:
            print(error)
        closing.join(5)
        print("close() hangs" if closing.is_alive() else "close() has returned")
        return closing.is_alive()


if __name__ == "__main__":
    conclude(main)
