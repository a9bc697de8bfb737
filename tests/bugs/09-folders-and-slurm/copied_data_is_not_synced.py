"""A stopped job's data is copied to new disks, and the job is started on them and acknowledges
more steps. A replica syncs only its last log segment when it opens a folder, so those steps rest
on files that are still only in the page cache. A power cut within the kernel's half minute of
write-back loses the whole job. The cut is ext4's shutdown call, which drops all that was not
synced. The control runs `sync` after the copy.
"""

# Uses loop devices

import fcntl
import os
import struct
import subprocess
import tempfile

from counting import client, look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
BALLAST = """
w = paceline.connect("workers", timeout=30)
t = w.dense("ballast", size=2_000_000)
for _ in range(5):
    w.begin().push({t: np.ones(t.size)}).wait(60)
w.close()"""


def main():
    r = Rig(servers=3, machines=1, init="--shards 1", disk="1g")
    images = tempfile.mkdtemp()
    need(push(10) and client(BALLAST).returncode == 0, "the first steps were not saved")
    r.signal("TERM", *r.servers)
    for h in r.servers:
        r.procs[h].wait()
        sh(f"truncate -s 1G {images}/{h} && mkfs.ext4 -q -F {images}/{h}")
    for h in r.servers:
        sh(f"mkdir new-{h} && mount -o loop {images}/{h} new-{h} && cp -a disk-{h}/. new-{h}")
        sh(f"umount disk-{h} && mount --move new-{h} disk-{h}")
        if CONTROL:
            sh(f"sync -f disk-{h}")
        r.start(h)
    need(push(10, 60) and look() == [20], "the job did not go on from the new disks")
    for h in r.servers:
        folder = os.open(f"disk-{h}", os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
        os.close(folder)
    r.off(*r.servers)
    for h in r.servers:
        need(r.until(lambda h=h: subprocess.call(["umount", f"disk-{h}"]) == 0, 120), "unmount")
        sh(f"mount -o loop {images}/{h} disk-{h}")
        print(h, sh(f"cd disk-{h} && stat -c '%n=%s' shard*/* | xargs").strip())
        r.start(h)
    seen = look(25)
    print(f"expected: [20.0]; seen: {seen}")
    if seen != [20]:
        print("the job waits for:", r.status().get("waiting_for"))
        print(sh("grep -h -E 'shard0-.. .(error|warn)' s0.log | tail -2; true"))
    return seen != [20]


if __name__ == "__main__":
    conclude(main)
