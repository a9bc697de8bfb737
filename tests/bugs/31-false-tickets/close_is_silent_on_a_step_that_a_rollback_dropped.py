"""close() raises nothing for a step that a rollback dropped, though nobody saw its ticket or redid
it.

A step is open while the job is rolled back to a checkpoint that holds all earlier steps. It is
pushed afterwards, and dropped. The script relies on leaving to report drops. close() returns, and
no line is written. With --control the step is dropped by `paceline evict`, and close() raises
StepDropped.

Kind: broken promise
Needs: ordinary fault
Promise: L77, docs/python.md (Errors and waits): StepDropped comes "from leaving, for a drop that
  was neither seen on its ticket nor handed out again".
Cause: src/client/worker.cc, Worker::State::SettlePushes, treats `fate.rolled_back` like a saved
  step. It may be meant, but no page says so.
"""

import subprocess
import tempfile

import paceline

from verdict import CONTROL, conclude, need


def main():
    saved = tempfile.mkdtemp() + "/saved"
    with paceline.local_cluster(shards=2) as job:
        worker = paceline.connect(job, "w")
        table = worker.sparse("t", dim=1)
        worker.begin().push({table: ([1], [[1]])}).wait(20)
        step = worker.begin()
        paceline.checkpoint(saved, job)
        if CONTROL:
            subprocess.run(
                ["paceline", "evict", "w", "--job", str(job)], check=True, capture_output=True
            )
        else:
            paceline.restore(saved, job, replace=True)
        try:
            ticket = step.push({table: ([2], [[1]])})
            worker.close(20)
        except (paceline.StepDropped, paceline.RolledBack) as error:
            print("it is told:", error)
            return False
        need(ticket.state == "dropped", "the drop")
        print("close() returned, and the step is dropped")
        return True


if __name__ == "__main__":
    conclude(main)
