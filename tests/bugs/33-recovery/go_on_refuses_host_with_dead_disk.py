"""After a power cut one machine comes back with a failed data disk, so the job waits, and `status`
says to run `paceline go-on --without HOST`. That very command is refused, with the false reason
"coordinator1 answers, so the job is not waiting for it", and the job stays stopped.

The disk did not mount, which leaves a folder that cannot be written. With --read-only it has its
data but is read-only, as after a file system's error. A disk that gives EIO does the same. With
--control the machine stays off, and the same command works.

Kind: broken promise
Needs: ordinary fault
Promise: O32 (the runbook's remedy for `status`'s first line works; runbook#the-job-has-stopped),
  O57 (runbook#going-on-without-a-machine)
Cause: src/admin/cli/go_on.cc, SilentNodes, refuses if any node of the host answers. A coordinator
  keeps no data, so `paceline host` runs it well on a machine whose disk is dead.
"""

# Variants: --read-only

import sys
import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    r = Rig(servers=3, machines=1, disk="600m")
    need(push(10), "first steps")
    r.off(*r.servers)
    if "--read-only" in sys.argv:
        sh("mount -o remount,ro disk-s1")
    else:
        sh("umount -l disk-s1 && mount -t tmpfs -o ro none disk-s1")
    for host in ["s0", "s2"] if CONTROL else r.servers:
        r.again(host)
    time.sleep(12)
    need(
        r.until(lambda: (s := r.status()).get("can_commit") or r.ip["s1"] in s["waiting_for"], 30),
        "`status` names the machine",
    )
    status = r.status()
    print("status: waiting for", status["waiting_for"])
    if not status["can_commit"]:
        print("go-on:", r.cli("go-on", "--without", r.ip["s1"], "--timeout", 30))
    seen = look()
    print("expected: the job goes on, and holds [10.0]; seen:", seen or "it is still stopped")
    return seen != [10]


if __name__ == "__main__":
    conclude(main)
