"""Observers that make a large read over a slow link stop all training while they download.

Servers have memory_mb = 200, and a table of 64 MB. Two workers train on a healthy machine. On
another machine, with a 20 Mbit/s link, three observers each read 128 MB of rows. No step is
acknowledged for over ten seconds, though no server is sick. With --control the servers have 2 GB,
so that the same answers, over the same link, are made in one piece.

Kind: hang
Needs: plain use
Promise: T42, docs/flow-control.md: "A full link ... slows the job and stops nothing";
  docs/python.md: "An observer holds no clock".
Cause: src/core/protocol/flow/piecewise_answer.cc. ServedShard::StandStill applies no round until
  the last piece is made, which goes at the reader's pace and has no limit. Sequencer::SealIfDue
  seals nothing once two rounds are unapplied. Each slow reader can hold one replica.
"""

import sys
import time

from rig import Rig
from verdict import CONTROL, conclude, need

READERS, WATCH = 3, 30
LOAD = """
import numpy as np, paceline
with paceline.connect("workers") as me:
    rows = me.sparse("rows", dim=256)
    for keys in np.split(np.arange(64_000), 32):
        me.begin().push({rows: (keys, np.ones((len(keys), 256)))}).wait(30)
"""
READ = """
import numpy as np, paceline
rows = paceline.observe("workers").read({"rows": np.arange(128_000)})["rows"]
assert rows[:64_000].all() and not rows[64_000:].any()
"""


def main():
    r = Rig(servers=3, machines=2, init="--shards 1", disk="1g", memory_mb=2000 if CONTROL else 200)
    need(r.spawn("m0", "load", sys.executable, "-c", LOAD).wait(60) == 0, "the table is loaded")
    workers = ["w0", "w1"]
    for name in workers:
        r.worker("m0", name, floats=200_000)
    need(r.until(lambda: len(r.acks(workers)) > 40, 30), "the job trains")
    r.cap("m1", 20)
    began = time.monotonic()
    for i in range(READERS):
        r.spawn("m1", f"reader{i}", sys.executable, "-c", READ)
    time.sleep(WATCH)
    gap, status = r.gap(workers, began), r.status()
    steps = sum(each > began for each in r.acks(workers))
    print(
        f"{steps} steps in {WATCH} s; the longest time without an acknowledgement was {gap:.1f} s"
    )
    print({key: status.get(key) for key in ("can_commit", "waiting_for", "warnings")})
    r.cap("m1", 10_000)
    return gap > 10 or any(r.procs[f"reader{i}"].wait(300) != 0 for i in range(READERS))


if __name__ == "__main__":
    conclude(main)
