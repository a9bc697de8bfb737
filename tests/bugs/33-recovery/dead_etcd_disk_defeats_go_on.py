"""The disk of one etcd member fails (every access gives EIO) under a `paceline host` that keeps
running. When another machine then restarts, the job stays stopped: `status` says only "etcd does
not answer" and names no machine, and no form of `paceline go-on` has any effect, though every
replica answers with all its data. Each member has a disk of its own, as the manual advises.

With --control the machine with the failed disk is off: `status` names it, and `go-on` works. That
is also the way out, which nothing tells the operator. No step is lost.

Kind: hang
Needs: ordinary fault (a failed disk, and later a restart of another machine)
Promise: C26 (the job waits and `status` names the machine; promises#lost-and-old-disks), O57
  (runbook#going-on-without-a-machine), O44 (deploy#etcd: "or `paceline go-on`")
Cause: src/admin/host/etcd_keeper.cc, EtcdKeeper::Tend, publishes a standing without a ticket for as
  long as its folder cannot be read, so the others never have enough offers. But
  src/admin/cli/go_on.cc, RestartEtcdIfItWaits, gives the order only if some host is silent
  (`waits`), and src/admin/status/report.cc, NameAwaitedHosts, names only silent hosts.
"""

# Uses loop devices

import fcntl
import os
import struct
import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need

EXT4_IOC_SHUTDOWN, LOOP_MAJOR = 0x8004587D, 7


class OwnEtcdDisk(Rig):
    def start(self, h):
        if h == "s1":
            sh("truncate -s 400M image && mkfs.ext4 -q image && mkdir disk-s1/etcd1")
            sh("mount -o loop image disk-s1/etcd1")
        super().start(h)


def main():
    r = OwnEtcdDisk(servers=3, machines=1, disk="600m")
    need(push(10), "first steps")
    disk = os.open("disk-s1/etcd1", os.O_RDONLY)
    need(os.major(os.fstat(disk).st_dev) == LOOP_MAJOR, "the member has a disk of its own")
    fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", 2))
    time.sleep(3)
    if CONTROL:
        r.off("s1")
    need(push(10), "the job goes on without that disk")
    r.signal("TERM", "s2")
    r.again("s2")
    time.sleep(15)
    status = r.status()
    print("status: waiting for", status["waiting_for"])
    for without in (["--without", r.ip["s1"]], ["--without", "etcd1"], []):
        if not r.status()["can_commit"]:
            print("go-on", *without, "->", r.cli("go-on", *without, "--timeout", 20))
    seen = look()
    print("expected: the job goes on, and holds [20.0]; seen:", seen or "it is still stopped")
    return seen != [20]


if __name__ == "__main__":
    conclude(main)
