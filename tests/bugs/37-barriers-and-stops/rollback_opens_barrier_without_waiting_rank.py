"""In lockstep, after a rollback, a barrier opens before the rank that was parked at it has
rejoined.

Rank `short` waits at the barrier, parked, while rank `long` takes its last steps. The job is rolled
back. Then `long` comes to the barrier, and both go on, `short` a second later. `long` takes those
clocks alone, so under reduce="mean" each example moves its row by 1 where DDP gives 0.5. With
--control there is no rollback.

Kind: wrong answer
Needs: ordinary fault
Promise: C50, docs/modes.md (Pausing): "In lockstep a barrier opens only once the parked ranks that
  wait at it have rejoined, so all take the next clock together"; C39. Nobody was declared dead
  here.
Cause: src/core/protocol/ledger/awaited.cc, Ledger::Dismiss, makes a parked worker DEAD and not
  awaited. Companies::IsParkedAndMayRejoin (coordinator/companies.cc) then does not call it back,
  and Membership::OnView obeys `unpark` only in state kParked.
"""

import tempfile
import threading
import time

import paceline

from verdict import CONTROL, conclude, need

AFTER = 4


def rank(job, i, trained, may_go_on, done):
    with paceline.connect(job, ("short", "long")[i]) as worker:
        table = worker.sparse("t", dim=1, optimizer=paceline.SGD(lr=1), reduce="mean")
        worker.barrier("epoch", 0)
        time.sleep(1)
        for step, _ in worker.steps(range((2, 5)[i])):
            step.push({table: ([999], [[-1]])}, examples=1)
        if i == 1:
            trained.set()
            may_go_on.wait(60)
        worker.barrier("epoch", 1, timeout=60)
        time.sleep(1 - i)  # Its loader starts.
        for step, key in worker.steps(range(AFTER * i, AFTER * (i + 1))):
            step.push({table: ([key], [[-1]])}, examples=1)
    done.append(i)


def main():
    with paceline.local_cluster(shards=2, mode="lockstep", min_workers=2) as job:
        trained, may_go_on, done = threading.Event(), threading.Event(), []
        ranks = [
            threading.Thread(target=rank, args=(job, i, trained, may_go_on, done), daemon=True)
            for i in range(2)
        ]
        [each.start() for each in ranks]
        need(trained.wait(60), "the long rank ends its epoch")
        saved = tempfile.mkdtemp() + "/saved"
        paceline.checkpoint(saved, job)
        if not CONTROL:
            paceline.restore(saved, job, replace=True)
        time.sleep(1)
        may_go_on.set()
        [each.join(60) for each in ranks]
        need(len(done) == 2, "both ranks end")
        rows = paceline.observe(job).read({"t": range(2 * AFTER)})["t"][:, 0]
        print(f"expected 0.5 for each example after the barrier; seen {rows}")
        return bool((rows != 0.5).any())


if __name__ == "__main__":
    conclude(main)
