"""The active coordinator's machine runs for 50 ms in every 200. It kept that role and its
primaries, the job trained at a third of its pace, and `status` showed nothing.
With --etcd only etcd's leader stutters. With --control nothing does, and nothing need move.
"""

# Variants: --etcd

import sys
import threading
import time

from rig import Rig
from verdict import CONTROL, conclude, need

ONLY_ETCD = "--etcd" in sys.argv


def main():
    r = Rig(servers=3, machines=1, init="--shards 3")
    r.worker("m0", "w", floats=1000)
    need(r.until(lambda: r.acks(["w"]), 60), "first steps")
    victim = r.leader("etcd" if ONLY_ETCD else "coordinator")
    host = r.host_of[victim]
    slow = [victim] if ONLY_ETCD else r.nodes[host]

    def stutter():
        while True:
            for sig, seconds in (("STOP", 0.15), ("CONT", 0.05)):
                r.signal(sig, *slow)
                time.sleep(seconds)

    def is_named_and_relieved():
        status = r.status()
        leaders = {node["name"] for node in status.get("nodes", []) if node["leader"]}
        return (
            f"{r.ip[host]} is much slower" in str(status.get("warnings"))
            and len(leaders) == 5  # Three primaries, a coordinator and a member of etcd.
            and leaders.isdisjoint(slow)
        )

    if CONTROL:
        return False
    threading.Thread(target=stutter, daemon=True).start()
    if r.until(is_named_and_relieved, 90):
        return False
    print(f"expected {victim} to be named and to lead nothing; seen:", r.status())
    return True


if __name__ == "__main__":
    conclude(main)
