"""A worker that joins a running job is refused its pass, as if all workers had left that.

`first` is amid its loop over a Pass with no fingerprint, and computes a batch. The job is rolled
back. A second worker then connects, and its loop raises "pass 'train' was left at 30 of its 100
items before this worker connected". With --validating there is no fault: `first` has left its loop
to score a pass of its own, and will come back. With --control neither happens. 0.8.0 lets it join.

Kind: false refusal
Needs: ordinary fault, or plain use with --validating
Promise: docs/python.md: it raises only if the pass was "left by all of its workers"; CHANGELOG.md:
  "a restart of all workers"; docs/checkpoints.md: after a rollback workers go on by themselves.
Cause: src/core/protocol/ledger/passes.cc, IsOfAnotherRun, counts no worker that HasGone, as all
  have from a rollback until their next step. And `unnamed_data_pass` holds only the latest pass.
"""

# Variants: --validating

import sys
import tempfile

import paceline

from verdict import CONTROL, conclude


def main():
    train = paceline.Pass("train", items=100, batch=10)
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job, "first") as first:
        first.sparse("t", dim=1)
        loop = first.steps(train)
        for _ in range(3):
            step, _ = next(loop)
            step.push({"t": ([1], [[1]])}).wait(60)
        next(loop)
        if CONTROL:
            pass
        elif "--validating" in sys.argv:
            loop.close()
            for step, _ in first.steps(paceline.Pass("validate 1", items=20, batch=10)):
                step.push({})
        else:
            saved = tempfile.mkdtemp() + "/saved"
            paceline.checkpoint(saved, job)
            paceline.restore(saved, job, replace=True)
        with paceline.connect(job, "late") as late:
            try:
                next(late.steps(train))
            except ValueError as error:
                print(error)
                return True
        return False


if __name__ == "__main__":
    conclude(main)
