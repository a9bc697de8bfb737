"""A table gets its first expiry, and then `max_rows`, with no training between. All rows then have
one age, so that must be refused or keep the hot rows. The control gives `max_rows` alone.

Promise: docs/tables.md, A table with a size
"""

# Open: the job does not note when a table's rows got their stamps.

import numpy as np

import paceline

import verdict

HOT = np.arange(0, 10_000, 100)


def main(job, folder, control):
    worker = paceline.connect(job)
    table = worker.sparse("t", 1)
    for keys in [np.arange(10_000), *[HOT] * 20]:
        worker.begin().push({table: (keys, np.ones(len(keys)))}).wait()
    if not control:
        paceline.set_table("t", job, expire_after=100_000)
    try:
        paceline.set_table("t", job, max_rows=2000)
    except ValueError as refusal:
        print(refusal)
    kept = np.count_nonzero(paceline.observe(job).read({"t": HOT})["t"])
    print(f"{kept} of {len(HOT)} hot rows are kept")
    return kept < len(HOT)


verdict.conclude(verdict.on_patient_cluster, main)
