"""After a rollback, a barrier opens without ranks that are connected and well.

Eight ranks have named a barrier, in a job with departed_kept=4. It is rolled back while they
compute. Six then come to the barrier, and it opens, though two have not come. With --control there
is no rollback.

Kind: wrong answer
Needs: rare (more ranks than 1.25 times `departed_kept`, so over 1,250 by default)
Promise: L55 and L56, docs/python.md: a barrier waits for every connected worker that has named it.
Cause: src/core/protocol/ledger/forgetting.cc, ForgetWorkers, archives a record that has no place
  even if it IsSeated, and its seats go with it. Outside lockstep a rollback takes every place.
"""

import tempfile

import paceline

from verdict import CONTROL, conclude

RANKS, SLOW = 8, 2


def main():
    with paceline.local_cluster(1, replicas=1, departed_kept=4) as job:
        ranks = [paceline.connect(job) for _ in range(RANKS)]
        last = ranks[-1]
        table = last.sparse("t", dim=1)
        for rank in ranks:
            rank.barrier("epoch", 0)
        saved = tempfile.mkdtemp() + "/saved"
        paceline.checkpoint(saved, job)
        if not CONTROL:
            paceline.restore(saved, job, replace=True)
        for step, key in last.steps([1]):
            step.push({table: ([key], [[1]])})

        def passes(rank, seconds):
            try:
                rank.barrier("epoch", 1, timeout=seconds)
            except paceline.Unavailable:
                return False
            return True

        passes(last, 3)  # It is parked as it waits.
        for rank in ranks[SLOW:]:
            passes(rank, 0)
        opened = passes(last, 8)
        print(f"{SLOW} ranks have not come, and the barrier", "opened" if opened else "is shut")
        for rank in ranks:
            rank.close()
        return opened


if __name__ == "__main__":
    conclude(main)
