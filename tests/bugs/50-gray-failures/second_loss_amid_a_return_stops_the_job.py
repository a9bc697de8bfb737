"""One of three hosts restarts, and a second vanishes just as the first one's member of etcd starts.
Two machines run, so steps must be saved again within 6 s. In the control the first is whole then.

Promise: docs/promises.md: the job goes on while a majority of etcd and of each shard runs
"""

import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, need, wait_until


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1")
    rig.cli("set", "silent_timeout=60", "idle_timeout=60")
    rig.worker("m0", "w", floats=1000)
    wait_until(lambda: rig.acks(["w"]), "first steps")
    rig.off("s0")
    time.sleep(2)
    Path("s0.log").write_text("")
    rig.start("s0")
    due = time.monotonic() + 120
    while "started etcd" not in Path("s0.log").read_text():
        need(time.monotonic() < due, "the first host's return")
        time.sleep(0.002)
    if CONTROL:
        wait_until(rig.well, "a whole job")
    rig.cut(["s1"], rig.hosts)
    rig.off("s1")
    before = len(rig.acks(["w"]))
    if rig.until(lambda: len(rig.acks(["w"])) > before + 3, 60 if CONTROL else 6):
        return False
    print("no step is saved. The job waits for:", rig.status().get("waiting_for"))
    return True


conclude(main)
