"""Observers on a slow link must not stop training, also if a worker's own read is large.

Servers have memory_mb = 200. Between a worker's steps, three observers on a 10 Mbit/s link each
begin to read 128 MB. The worker, on a healthy link, then reads as much, which takes under a second
alone. With --control the observers read from snapshots.

Promise: docs/flow-control.md: an observer's answer holds up workers' reads for half a second
"""

import sys
import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, need

READERS = 3
TRAIN = """
import os, time, numpy as np, paceline
with paceline.connect("workers") as me:
    rows = me.sparse("rows", dim=256)
    for keys in np.split(np.arange(64_000), 32):
        me.begin().push({rows: (keys, np.ones((len(keys), 256)))}).wait(60)
    step = me.begin()
    open("loaded", "w")
    while not os.path.exists("go"):
        time.sleep(0.02)
    step.read({rows: np.arange(128_000)})
    step.push({rows: ([1], np.ones((1, 256)))}).wait()
"""
READ = f"""
import numpy as np, paceline
paceline.observe("workers"){".snapshot()" * CONTROL}.read(dict(rows=np.arange(128_000)))
"""


def main():
    r = Rig(servers=3, machines=2, init="--shards 1", disk="1g", memory_mb=200)
    r.cap("m1", 10)
    trainer = r.spawn("m0", "trainer", sys.executable, "-c", TRAIN)
    need(r.until(Path("loaded").exists, 120), "the table is loaded")
    readers = [r.spawn("m1", f"reader{i}", sys.executable, "-c", READ) for i in range(READERS)]

    def received():
        return int(Path(f"/proc/{readers[0].pid}/net/dev").read_text().split("eth0:")[1].split()[0])

    time.sleep(1)
    need(r.until(lambda: received() > 4e6, 60), "the observers are downloading")
    Path("go").touch()
    began = time.monotonic()
    r.until(lambda: trainer.poll() is not None, 60)  # A download takes 300 s.
    print(f"after {time.monotonic() - began:.1f} s, the worker's exit code is {trainer.poll()}")
    need(not trainer.poll(), "the worker does not fail")
    return trainer.poll() is None


if __name__ == "__main__":
    conclude(main)
