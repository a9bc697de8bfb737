"""One machine's data volume goes back to a snapshot, and its nodes crash and are restarted, while
`paceline host` itself stays up. Its etcd member votes at once from the old data. With a second
machine that had been cut off and the third down, the job goes on from less, and the good disk is
later set aside. Only one disk is old. With --control `paceline host` restarts too, and the job
waits as promised.
"""

import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    global r
    r = Rig(servers=3, machines=1, disk="600m")
    nodes = r.nodes["s0"]
    need(push(10), "first steps")
    r.signal("STOP", *nodes)
    sh("cp -a disk-s0 snapshot")
    r.signal("CONT", *nodes)
    need(r.until(r.well, 60), "the job is not well")
    time.sleep(2)
    r.cut(["s1"], r.hosts)
    need(push(40) and look() == [50], "later steps")
    print("acknowledged 50 steps, the last 40 while s1 was cut off")
    r.off("s2")
    if CONTROL:
        r.off("s0")
    else:
        r.signal("STOP", *nodes)
    sh("rm -rf disk-s0/* && cp -a snapshot/* disk-s0/")
    if CONTROL:
        r.again("s0")
    else:
        r.signal("KILL", *nodes)
    time.sleep(3)
    r.heal()
    r.cut(["s2"], r.hosts)  # A machine without power sends nothing that it had queued.
    r.until(lambda: look(2), 30)
    seen = look(3)
    print(
        "s0 has an old disk, and s2 is down. Expected [50.0] or a job that waits; seen",
        seen,
        "| waiting for:",
        r.status().get("waiting_for"),
    )
    r.heal()
    r.again("s2")
    r.until(r.well, 60)
    time.sleep(2)
    after = look()
    print(
        "s2 is back with its disk untouched. Expected [50.0]; seen",
        after,
        "| set aside:",
        sh("ls -d disk-*/*/set-aside* || true").split(),
    )
    return int(seen not in (None, [50]) or after != [50])


if __name__ == "__main__":
    conclude(main)
