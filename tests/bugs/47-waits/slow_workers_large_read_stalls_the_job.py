"""In async, a worker on a slow link holds up the others while it downloads a large answer.

The shard's only replica has memory_mb = 200, and the worker reads 128 MB at 10 Mbit/s, which takes
100 s. Its read must be refused after `stuck_timeout`, so that a worker on a healthy link goes on.
With --control the replica has 2 GB, and nobody is held up or refused.

Promise: docs/flow-control.md
"""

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
    is_saved = rig.until(lambda: len(rig.acks(["healthy"])) > saved + 20, 90 if CONTROL else 40)
    print("the healthy worker's steps were saved:", is_saved)
    is_refused = rig.until(
        lambda: "memory_mb" in Path("reader.log").read_text(), 0 if CONTROL else 30
    )
    print(Path("reader.log").read_text())
    return not is_saved or (bool(reader.poll()) if CONTROL else not is_refused)


conclude(main)
