"""The relay of etcd's leader runs for 50 ms in every 200, and its member is healthy. Every commit
waits for it, so `status` must name its machine.

With --control the member stutters with it.
Kind: false status
Needs: a fault of one process
Promise: docs/runbook.md: `status` names a slow host
"""

import threading
import time

from rig import Rig
from verdict import CONTROL, conclude, wait_until


def main():
    def stutter():
        while True:
            for sig, seconds in (("STOP", 0.15), ("CONT", 0.05)):
                rig.signal(sig, f"the relay of {member}", *[member] * CONTROL)
                time.sleep(seconds)

    def is_named():
        status = rig.status()
        return rig.ip[rig.host_of[member]] in str(status.get("warnings")) or any(
            it["name"] == member and it["state"] != "ok" for it in status.get("nodes", [])
        )

    rig = Rig(machines=1, init="--shards 1")
    rig.cli("set", "silent_timeout=60", "idle_timeout=60")
    rig.worker("m0", "w", floats=1000, pace=0.01)
    wait_until(lambda: len(rig.acks(["w"])) > 100, "first steps")
    while not (member := rig.leader("etcd")):
        pass
    before = rig.acks(["w"])
    threading.Thread(target=stutter, daemon=True).start()
    if rig.until(is_named, 120 if CONTROL else 20):
        return False
    paces = [round(len(it) / (it[-1] - it[0])) for it in (before, rig.acks(["w"])[-100:])]
    print(f"{member} is not named. Steps a second, before and after: {paces}")
    return True


conclude(main)
