"""The operator lowers the rate of all tables, and later drops one. The restarted script makes it
again, and trains it at the old rate, while its other table has the new one.

With --control nothing is dropped.
Kind: wrong answer
Needs: plain use
Promise: docs/cli.md: "A restarted script may name the old rate or the new, and trains at the new"
Cause: the operator's rate is a part of each table's record, and goes with it.
"""

# Open: wrong answer.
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
        paceline.drop_table("b", job)
    rates = launch(job)
    print("the operator's rate is 0.25, and the tables train at", rates)
    return rates != [0.25, 0.25]


verdict.conclude(verdict.on_patient_cluster, main)
