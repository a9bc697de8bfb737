"""A machine restarts, its etcd member is slow to start, and a short cut heals meanwhile. The host
restarts the member with no data and no cluster flags, so it founds an etcd of its own and leads it,
beside the real one. The two never merge, and the later loss of that one machine stops the job. With
--control the member starts at its usual speed. --lost-folder shows a second trigger, and
--lose-steps goes on to lose acknowledged steps with a single empty disk.
"""

# Variants: --lost-folder --lose-steps

import sys
import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def lose_steps(h):
    """Later that machine is cut off, and of the other two one goes down and one loses its disk."""
    empty, good = [x for x in r.servers if x != h]
    time.sleep(1)
    r.cut([h], r.hosts)
    if not push(1, 8):
        r.cli("go-on", "--without", r.ip[h])  # As `status` advises. No disk has been touched.
    need(push(30), "steps during the cut")
    acknowledged = look()
    need(acknowledged, "a read")
    r.off(empty, good)
    sh(f"rm -rf disk-{empty}/*")
    r.heal()
    r.cut([good], r.hosts)
    r.again(empty)
    r.until(lambda: look(2), 25)
    seen = look(3)
    print(
        f"{empty} is back empty, and {good} is down. Expected {acknowledged} or a job that "
        "waits; seen",
        seen,
    )
    return int(seen not in (None, acknowledged))


def main():
    global r
    r = Rig(servers=3, machines=1, disk="600m")
    h = r.host_of["etcd0"]

    def etcd():
        return [
            (n["name"], n["state"], "leads" if n["leader"] else "")
            for n in r.status().get("nodes", [])
            if n["role"] == "etcd"
        ]

    need(push(10), "first steps")
    if "--lost-folder" in sys.argv:
        r.cut([h], r.hosts)
        time.sleep(7)
        if not CONTROL:
            sh(f"rm -rf disk-{h}/etcd0/*")
    else:
        r.off(h)
        before = r.pid("etcd0")
        r.again(h)
        end = time.monotonic() + 60
        while r.pid("etcd0") == before and time.monotonic() < end:
            time.sleep(0.001)
        if not CONTROL:
            r.signal("STOP", "etcd0")  # As on a disk that is busy after the boot.
        time.sleep(4)
        r.cut([h], r.hosts)
        time.sleep(4)
    r.heal()
    time.sleep(5)
    r.signal("CONT", "etcd0")
    r.until(r.well, 15)
    members = etcd()
    split = any(state == "other_cluster" for _, state, _ in members)
    print("Expected one etcd with one leader; seen", members)
    r.signal(
        "KILL", "coordinator0", "coordinator1", "coordinator2"
    )  # Any restart: a coordinator asks etcd0 first.
    need(push(10, 40) and look() == [20], "later steps")
    if "--lose-steps" in sys.argv:
        return int(lose_steps(h) or split)
    r.off(h)
    went_on = push(10, 25)
    s = r.status()
    print(
        f"{h} is down, and the other two are well. Expected steps to be acknowledged; seen",
        went_on,
        "| waiting for:",
        s.get("waiting_for"),
    )
    return int(split or not went_on)


if __name__ == "__main__":
    conclude(main)
