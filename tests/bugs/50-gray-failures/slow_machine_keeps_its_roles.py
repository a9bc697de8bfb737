"""The active coordinator's machine runs for 50 ms in every 200. It keeps its roles, or `status`
does not name it.

With --etcd only etcd's leader stutters, and with --disk each of its syncs takes 0.15 s.
In the control the machine's processes are paused for good.
Promise: docs/runbook.md: `status` names a slow host, and the job goes on without it
"""
# Variants: --etcd --disk

import subprocess
import sys
import threading
import time

from rig import Rig
from verdict import CONTROL, conclude, wait_until

ROLE = "etcd" if {"--etcd", "--disk"} & set(sys.argv) else "coordinator"


def main():
    def stutter():
        while True:
            for sig, seconds in (("STOP", 0.15), ("CONT", 0.05)):
                rig.signal(sig, *slow)
                time.sleep(seconds)

    def is_named_and_relieved():
        status = rig.status()
        nodes = status.get("nodes", [])
        leaders = {it["name"]: it["role"] for it in nodes if it["leader"]}
        is_named = rig.ip[host] in str(status.get("warnings")) or any(
            it["name"] == victim and it["state"] != "ok" for it in nodes
        )
        return is_named and ROLE in leaders.values() and leaders.keys().isdisjoint(slow)

    rig = Rig(servers=3, machines=1, init="--shards 1")
    rig.cli("set", "silent_timeout=60", "idle_timeout=60")
    rig.worker("m0", "w", floats=1000)
    wait_until(lambda: rig.acks(["w"]), "first steps")
    while not (victim := rig.leader(ROLE)):
        pass
    host = rig.host_of[victim]
    slow = [victim] if ROLE == "etcd" else rig.nodes[host]
    if CONTROL:
        rig.signal("STOP", *slow)
    elif "--disk" in sys.argv:
        delay = "-e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=150000"
        subprocess.Popen(f"strace -f -o /dev/null {delay} -p {rig.pid(victim)}".split())
    else:
        threading.Thread(target=stutter, daemon=True).start()
    if rig.until(is_named_and_relieved, 120 if CONTROL else 25):
        return False
    print(f"{victim} still leads, or is not named. Warnings:", rig.status().get("warnings"))
    return True


conclude(main)
