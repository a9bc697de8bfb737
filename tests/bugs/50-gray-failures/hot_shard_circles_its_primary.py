"""Four workers push to rows that all lie on one of four shards. No machine has a fault, but that
shard's primary is deposed as slow. The control spreads as many rows over all shards.

Promise: docs/architecture.md: only a server that is much slower than its peers loses its primaries
Cause: a primary was allowed a multiple of its peers' busy time, and they were idle.
"""

from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, wait_until

WORKER = f"""
import sys, time, numpy as np, paceline
me = paceline.connect("workers", name=sys.argv[1], timeout=300)
table = me.sparse("heat", dim=65536, optimizer=paceline.Adagrad(lr=0.01))
keys = np.arange(4000, dtype=np.uint64)
keys = keys[me.order(table, keys)]  # By shard.
keys = keys[62::125] if {CONTROL} else keys[:32]
gradient = np.ones((32, 65536), np.float32)
for step in me.steps():
    step.push({{table: (keys, gradient)}}, examples=1)
    open("pushed", "w").close()
    time.sleep(0.1)
"""


def main():
    def deposed():
        return [it for it in rig.cli("events").get("events", []) if "much slower" in it["text"]]

    rig = Rig(servers=4, machines=1, init="--shards 4")
    rig.cli("set", "silent_timeout=60", "idle_timeout=60")
    for number in range(4):
        rig.worker("m0", f"w{number}", code=WORKER)
    wait_until(Path("pushed").exists, "a first step")
    is_deposed = rig.until(deposed, 20)
    print("primaries that were deposed as slow:", deposed())
    return is_deposed


conclude(main)
