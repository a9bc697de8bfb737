"""The job has gone on from old disks, and acknowledges new steps. Then one machine returns with the
disk that the job went on without. Instead of setting that disk aside, the running job switches to
its history, and drops every step acknowledged since. With --go-on the job gets there by two
`paceline go-on` commands. With --control the lost history has no extra changes of coordinator, and
the new one has.
"""

# Variants: --go-on

import sys
import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def start(*hosts):
    for h in hosts:
        r.again(h)


def set_aside():
    return sh("ls -d disk-*/*/set-aside* 2>/dev/null || true").split()


def change_coordinator(times):
    for _ in range(times):
        r.signal("KILL", r.leader("coordinator"))
        time.sleep(2)
        need(r.until(lambda: r.status().get("can_commit"), 30), "a new coordinator")


def restore_every_disk(changes):
    """The job reaches 50, every disk is put back to 10, and s0's later disk is kept."""
    r.off(*r.servers)
    sh("mkdir backup && cp -a disk-s? backup/")
    start(*r.servers)
    need(r.until(r.well, 60), "a restart")
    change_coordinator(changes)
    need(push(40) and look() == [50], "later steps")
    r.off(*r.servers)
    sh(
        "cp -a disk-s0 later; for h in s0 s1 s2; do rm -rf disk-$h/*; cp -a "
        "backup/disk-$h/* disk-$h/; done"
    )
    start(*r.servers)
    need(r.until(r.well, 60), "a start from old disks")
    return lambda: (r.off("s0"), sh("rm -rf disk-s0/*; cp -a later/* disk-s0/"), start("s0"))


def go_on_twice(changes):
    """The job goes on without s1 and reaches 50. Then s0 is down and s2's disk is lost, so it goes
    on from s1's 10.
    """

    def go_on(h):
        time.sleep(4)
        answer = r.cli("go-on", "--without", r.ip[h])
        need("version" in answer, str(answer))

    r.off(*r.servers)
    start("s0", "s2")
    go_on("s1")
    change_coordinator(changes)
    need(push(40) and look() == [50], "later steps")
    r.off("s0", "s2")
    sh("rm -rf disk-s2/*")
    start("s1", "s2")
    go_on("s0")
    return lambda: start("s0")


def main():
    global r
    r = Rig(servers=3, machines=1, disk="600m")
    need(push(10) and r.until(r.level, 60), "first steps")
    time.sleep(1)
    bring_back = (go_on_twice if "--go-on" in sys.argv else restore_every_disk)(0 if CONTROL else 3)
    if CONTROL:
        change_coordinator(3)
    need(push(100) and look() == [110], "new steps")
    print("the job has gone on from 10, and acknowledged 100 new steps")
    bring_back()
    r.until(set_aside, 30)
    r.until(r.well, 30)
    seen = look()
    print(
        "s0 is back with the history that ended at 50. Expected [110.0]; seen",
        seen,
        "| set aside:",
        set_aside(),
    )
    return int(seen != [110])


if __name__ == "__main__":
    conclude(main)
