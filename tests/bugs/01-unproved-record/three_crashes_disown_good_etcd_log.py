"""A machine with a good disk is short of memory, so its etcd member crashes three times while there
is no leader, and its replicas stall. Its host then calls the member's data lost. A machine that had
been down and one with an old disk elect a leader without it, and the job goes on from less. Only
one disk is old, and none is damaged. With --control the member crashes twice, and nothing is lost.
"""

import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    global r
    r = Rig(servers=3, machines=1, disk="600m")
    need(push(10), "first steps")
    r.signal("STOP", *r.nodes["s0"])
    sh("cp -a disk-s0 snapshot")
    r.signal("CONT", *r.nodes["s0"])
    need(r.until(r.well, 60), "the job is not well")
    time.sleep(2)
    r.off("s1")
    need(push(40) and look() == [50], "later steps")
    print("acknowledged 50 steps, the last 40 while s1 was down")
    r.off("s0")
    sh("rm -rf disk-s0/* && cp -a snapshot/* disk-s0/")
    time.sleep(2)
    replicas = [n for n in r.nodes["s2"] if n.startswith("shard")]
    r.signal("STOP", *replicas)
    for _crash in range(2 if CONTROL else 3):
        before = r.pid("etcd2")
        r.signal("KILL", "etcd2")
        r.until(lambda before=before: r.pid("etcd2") != before, 5)
        time.sleep(1)
    r.again("s0")
    r.again("s1")
    r.until(lambda: look(2), 25)
    seen = look(3)
    print(
        "s0 is back with an old disk. Expected [50.0] or a job that waits; seen",
        seen,
        "| waiting for:",
        r.status().get("waiting_for"),
    )
    r.signal("CONT", *replicas)
    r.until(r.well, 60)
    time.sleep(3)
    after = look()
    print(
        "the replicas of s2 run again. Expected [50.0]; seen",
        after,
        "| set aside:",
        sh("ls -d disk-*/*/set-aside* || true").split(),
    )
    return int(seen not in (None, [50]) or after != [50])


if __name__ == "__main__":
    conclude(main)
