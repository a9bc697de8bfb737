"""A step's lr_scale for a table that is then dropped is applied to an unrelated table that is
declared next.

In lockstep, rank a pushes no rows of table `old`, with lr_scale={old: 100}, and waits for rank b.
The table is dropped. Rank b declares `new`, with SGD(lr=1), and pushes -1. It becomes 50.5. With
--control nothing is dropped.

Kind: wrong answer
Needs: rare
Promise: T24 and T7, docs/tables.md: other steps lose nothing by a drop, and a round takes the mean
  rate "over the steps that pushed to the table".
Cause: a pb::Step names its tables and tunings by number (src/client/tunings.cc), and
  Ledger::AddTable (src/core/protocol/ledger/tables.cc) reuses a dropped table's number. Only slices
  are checked against a drop, and this step has no section of `old`. ScaleTables (weighing.cc) then
  counts it for `new`.
"""

import time

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(shards=1, mode="lockstep") as job:
        a, b = paceline.connect(job, "a"), paceline.connect(job, "b")
        old = a.sparse("old", dim=1, optimizer=paceline.SGD(lr=0.01))
        a.begin().push({old: (np.zeros(0, int), np.zeros((0, 1)))}, examples=1, lr_scale={old: 100})
        time.sleep(0.5)
        if not CONTROL:
            paceline.drop_table("old", job)
        new = b.dense("new", size=1, optimizer=paceline.SGD(lr=1))
        b.begin().push({new: [-1]}, examples=1).wait(30)
        weight = paceline.observe(job).read({"new": None})["new"][0]
        print(f"one step of -1 at rate 1 should give 1; the weight is {weight}")
        return weight != 1


if __name__ == "__main__":
    conclude(main)
