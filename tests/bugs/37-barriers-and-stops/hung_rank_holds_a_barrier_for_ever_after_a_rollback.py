"""A rank that hangs across a rollback holds a barrier for ever, though the job has given it up.

One of two ranks hangs in a step, and the job is rolled back. Lockstep gives the rank up and goes
on, `status` counts it dead, and the operator evicts it too. The other still waits for it at the
barrier after ten times `idle_timeout`. With --control there is no rollback. 0.8.0 hangs too.

Kind: hang
Needs: ordinary fault (a hung rank and a rollback)
Promise: L56, docs/python.md: not waited for is "one that hangs `idle_timeout` after it was declared
  dead or evicted".
Cause: src/core/protocol/coordinator/usher.cc, IsDead, is false while `rolled_back` is set. Only a
  join clears that: neither Ledger::StopAwaiting nor an eviction does.
"""

import subprocess
import tempfile

import paceline

from verdict import CONTROL, conclude


def main():
    settings = {"mode": "lockstep", "min_workers": 2, "idle_timeout": 3, "stuck_timeout": 3}
    with paceline.local_cluster(1, replicas=1, start_timeout=3, **settings) as job:
        well, hung = paceline.connect(job, "well"), paceline.connect(job, "hung")
        tickets = []
        for worker in well, hung:
            worker.sparse("t", dim=1)
            worker.barrier("epoch", 0)
        for worker in well, hung:
            tickets.append(worker.begin().push({"t": ([1], [[1]])}))
        [ticket.wait(60) for ticket in tickets]
        stuck = hung.begin()  # noqa: F841  Its code never returns from this step.
        saved = tempfile.mkdtemp() + "/saved"
        paceline.checkpoint(saved, job)
        if not CONTROL:
            paceline.restore(saved, job, replace=True)
        for step, key in well.steps(range(3)):  # The job gives up on `hung`, and goes on.
            step.push({"t": ([key], [[1]])})
        subprocess.run(["paceline", "evict", "hung", "--job", job], check=False)
        try:
            well.barrier("epoch", 1, timeout=30)
        except paceline.Unavailable as error:
            print(error)
            subprocess.run(["paceline", "status", "--job", job], check=False)
            return True
        return False


if __name__ == "__main__":
    conclude(main)
