"""A loop that only scores, and counts what it sees in a table with an expiry, expires the model.

The model's 20 rows have expire_after=50, and are trained in 20 steps. Then 60 batches are scored.
Each adds to a table of counters with weightless=True. That table has an expiry too, of 100,000
clocks. Nothing was trained meanwhile, but all of the model's rows are gone. With --control the
counters have no expiry.

Kind: lost data, and a regression: 0.8.0 keeps the rows
Needs: plain use
Promise: docs/promises.md: expiry takes a row that nobody has pushed to "for `expire_after` clocks
  of training". docs/tables.md does state the new rule.
Cause: AgesRows in src/core/protocol/ledger/ageing.cc. A weightless push to any table with an expiry
  moves the one clock by which all tables age.
"""

import paceline

import verdict

ROWS = 20


def main(job, _, control):
    def trained_rows():
        return int((paceline.observe(job).read({"model": range(ROWS)})["model"] != 0).sum())

    with paceline.connect(job) as worker:
        model = worker.sparse("model", 1, optimizer=paceline.SGD(lr=1), expire_after=50)
        seen = worker.sparse("seen", 1, expire_after=0 if control else 100_000)
        for step, key in worker.steps(range(ROWS)):
            step.push({model: ([key], [[-1]])}, examples=1)
        verdict.need(trained_rows() == ROWS, "the model is trained")
        for step, key in worker.steps(range(60)):
            step.read({model: [key]})
            step.push({seen: ([key], [[1]])}, weightless=True)
    print(f"after scoring, {trained_rows()} of {ROWS} trained rows are left")
    return trained_rows() < ROWS


verdict.conclude(verdict.on_patient_cluster, main)
