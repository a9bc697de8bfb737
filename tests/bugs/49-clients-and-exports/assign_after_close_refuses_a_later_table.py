"""assign() after close() raises "worker is closed" for a table that was declared since.

With --again it replaces one of another shape. With --control it is declared before the close.
Kind: needless error
Needs: plain use
Promise: docs/python.md: assign "works after `close` too"
Cause: Catalog.find (python/paceline/_table.py) and Assign (src/client/worker_tables.cc) both look
  the table up in the closed connection.
"""

# Variants: --again
import sys

import paceline

import verdict


def main(job, scratch, control):
    with paceline.connect(job) as other:
        replaces = "--again" in sys.argv and not control
        if control or replaces:
            other.dense("bias", 2 if replaces else 1)
        worker = paceline.connect(job)
        worker.close()
        if replaces:
            paceline.drop_table("bias", job)
        other.dense("bias", 1)
    try:
        worker.assign({"bias": [5]})
    except paceline.Error as error:
        print("refused:", error)
        return True
    return paceline.observe(job).read({"bias": None})["bias"][0] != 5


verdict.conclude(verdict.on_patient_cluster, main)
