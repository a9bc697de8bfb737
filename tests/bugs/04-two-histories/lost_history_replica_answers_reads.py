"""The job has gone on from old disks, and one machine returns with the disk that it went on
without. Both histories are in a generation of the same number, so its replicas set nothing aside.
They count as caught up and answer reads with the lost history's values. With --go-on the job gets
there by two `paceline go-on` commands. With --control the new history has changed its coordinator.
"""

# Variants: --go-on

import re
import sys
import time

from counting import client, look, push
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
    bring_back = (go_on_twice if "--go-on" in sys.argv else restore_every_disk)(0)
    if CONTROL:
        change_coordinator(3)
    need(push(5) and look() == [15], "new steps")
    print("the job has gone on from 10, and acknowledged 5 new steps")
    generations = re.findall(r"is active, in generation (\d+)", sh("cat s?.log | sort"))
    print("generations:", *generations)
    bring_back()
    r.until(r.well, 30)
    time.sleep(3)
    print(
        "s0 is back with the history that ended at 50:",
        [
            (n["name"], n["state"], n["version"])
            for n in r.status()["nodes"]
            if n["role"] == "replica"
        ],
        "| set aside:",
        set_aside(),
    )
    p = client(
        "import time\no, seen, end = paceline.observe('workers'), set(), time.monotonic() + 25\n"
        "while time.monotonic() < end: seen |= set(np.unique(o.read({'t': None}, "
        "timeout=20)['t']).tolist())\nprint(*sorted(seen))"
    )
    seen = [float(x) for x in p.stdout.split()]
    print("Expected an observer to read [15.0] for 25 s; seen", seen, p.stderr[-300:])
    r.off("s1")
    went_on = push(5, 15)
    after = look()
    print(
        "s1 goes down. Expected new steps and [20.0]; seen",
        went_on,
        after,
        "| waiting for:",
        r.status().get("waiting_for"),
    )
    return int(seen != [15] or after != [20])


if __name__ == "__main__":
    conclude(main)
