"""In async, a worker on a slow link stops the others while it downloads a large answer.

The shard's only replica has memory_mb = 200, and the worker reads 128 MB at 10 Mbit/s. Meanwhile a
worker on a healthy link cannot save 20 steps in 10 s. With --control the replica has 2 GB.
Kind: hang
Needs: plain use
Promise: docs/flow-control.md: a full link "slows the job and stops nothing"
Cause: the tables stand still until the last piece of a worker's answer is made, at its own pace.
"""

# Open: hang.
import sys
from pathlib import Path

from counting import client
from rig import Rig
from verdict import CONTROL, conclude, need, wait_until

LOAD = """
with paceline.connect("workers") as me:
    rows = me.sparse("rows", dim=256)
    for keys in np.split(np.arange(64_000), 32):
        me.begin().push({rows: (keys, np.ones((len(keys), 256)))}).wait()
"""
READ = """
import numpy as np, paceline
with paceline.connect("workers") as me:
    me.begin().read({"rows": np.arange(128_000)})
"""


def main():
    memory_mb = 2000 if CONTROL else 200
    rig = Rig(machines=2, init="--shards 1 --replicas 1", disk="1g", memory_mb=memory_mb)
    rig.cli("set", "silent_timeout=60", "idle_timeout=60")
    need("error" not in rig.cli("mode", "async"), "the mode is async")
    need(client(LOAD).returncode == 0, "the table is loaded")
    rig.worker("m0", "healthy", floats=1000)
    wait_until(lambda: rig.acks(["healthy"]), "the job trains")
    rig.cap("m1", 10)
    reader = rig.spawn("m1", "reader", sys.executable, "-c", READ)

    def received():
        return int(Path(f"/proc/{reader.pid}/net/dev").read_text().split("eth0:")[1].split()[0])

    wait_until(lambda: "eth0:" in Path(f"/proc/{reader.pid}/net/dev").read_text(), "it starts")
    wait_until(lambda: received() > 6e6, "the slow worker is downloading")
    saved = len(rig.acks(["healthy"]))
    is_saved = rig.until(lambda: len(rig.acks(["healthy"])) > saved + 20, 90 if CONTROL else 10)
    need(not reader.poll(), "the slow worker does not fail")
    print("the healthy worker's steps were saved:", is_saved)
    return not is_saved


conclude(main)
