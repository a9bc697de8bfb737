"""One of three hosts is paused for 4 s again and again. When it returns, a healthy host restarts
its own member of etcd, which then needs the sick host. The control pauses nothing.

Promise: docs/runbook.md: the job goes on without a slow host
Cause: hosts took a pause for a cut link, and restarted a member to get new connections.
"""

import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude


def main():
    def restarts():
        return sum(Path(f"{host}.log").read_text().count("joins etcd") for host in ("s1", "s2"))

    rig = Rig(servers=3, machines=0, init="--shards 1")
    at_first = restarts()
    for turn in range(5):
        if not CONTROL:
            rig.signal("STOP", "s0", *rig.nodes["s0"])
            time.sleep(4)
            rig.signal("CONT", "s0", *rig.nodes["s0"])
        if rig.until(lambda: restarts() > at_first, 1 if turn < 4 else 5):
            print("a healthy host restarted its member of etcd")
            return True
    return False


conclude(main)
