"""Two machines boot without their data disks. The third's etcd member holds the last commit, but
its replicas had stalled. `paceline host` deletes that surviving commit record, and the job goes on
by itself from the stale replicas instead of waiting. When the two disks are back, their copies are
set aside. With --control the third's replicas do not stall, and nothing is lost.
"""

import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    global r
    r = Rig(servers=3, machines=1, disk="600m")
    need(push(10), "first steps")
    time.sleep(1)
    behind = [n for n in r.nodes["s2"] if n.startswith("shard")]
    if not CONTROL:
        r.signal(
            "STOP", *behind
        )  # Its replicas stall. Its etcd member goes on, and records every commit.
    need(push(40) and look() == [50], "later steps")
    time.sleep(1)
    print("acknowledged 50 steps, at version", r.status()["version"])
    r.off("s0", "s1", "s2")
    for h in ("s0", "s1"):
        sh(f"mkdir kept-{h} && mv disk-{h}/* kept-{h}/")  # They boot without their data disks.
    for h in r.servers:
        r.again(h)
    r.until(lambda: r.status().get("can_commit"), 25)
    seen = look(3)
    s = r.status()
    print(
        "two disks are missing. Expected [50.0] or a job that waits; seen",
        seen,
        "| waiting for:",
        s.get("waiting_for"),
    )
    r.off("s0", "s1", "s2")
    for h in ("s0", "s1"):
        sh(f"rm -rf disk-{h}/* && mv kept-{h}/* disk-{h}/")
    for h in r.servers:
        r.again(h)
    r.until(r.well, 30)
    time.sleep(2)
    after = look()
    print(
        "both disks are back. Expected [50.0]; seen",
        after,
        "| set aside:",
        sh("ls -d disk-*/*/set-aside* || true").split(),
    )
    return int(seen not in (None, [50]) or after != [50])


if __name__ == "__main__":
    conclude(main)
