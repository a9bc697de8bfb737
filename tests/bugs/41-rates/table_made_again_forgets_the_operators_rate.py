"""The operator lowers the rate of all tables, and later drops one. The restarted script makes it
again. It is a new table, so it has its declared rate, and `table drop` says so.

With --control nothing is dropped.
Limit: docs/tables.md (Listing, changing and dropping)
"""

import subprocess
import sys

import paceline

import verdict


def launch(job):
    """How far a gradient of 1 moves each table."""
    with paceline.connect(job) as worker:
        tables = [worker.dense(name, 1, optimizer=paceline.SGD(lr=1)) for name in "ab"]
        worker.assign({table: [0] for table in tables})
        worker.begin().push({table: [-1] for table in tables})
    return [it.item() for it in paceline.observe(job).read(dict.fromkeys("ab")).values()]


def main(job, scratch, control):
    launch(job)
    paceline.set_lr(0.25, job)
    verdict.wait_until(lambda: launch(job) == [0.25, 0.25], "the new rate is in force")
    if not control:
        command = [sys.executable, "-m", "paceline", "table", "drop", "b", "--job", job]
        if "its rate" not in subprocess.check_output(command, text=True):
            return True
    rates = launch(job)
    print("the operator's rate is 0.25, and the tables train at", rates)
    return rates != [0.25, 0.25 if control else 1]


verdict.conclude(verdict.on_patient_cluster, main)
