"""Of four machines, the three that run etcd come back with old disks, and the fourth, whose disk is
good, is late. The job goes on from less by itself, without waiting for it, and the good copy is set
aside when it returns. With --control only two disks are old, and nothing is lost.
With --two-shards the good disk lacks one of the shards, so the job must stay stopped.
"""

# Variants: --two-shards

import sys
import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need

TWO_SHARDS = "--two-shards" in sys.argv


def main():
    global r
    r = Rig(servers=4, machines=1, init=f"--shards {2 if TWO_SHARDS else 1}", disk="600m")
    print(*r.layout.splitlines()[3:7], sep="\n")
    (good,) = [h for h in r.servers if not any(n.startswith("etcd") for n in r.nodes[h])]
    three = [h for h in r.servers if h != good]
    held = [n for n in r.nodes[good] if n.startswith("shard")]
    need(len(held) == 1, "the fourth machine does not hold just one shard")
    need(push(10), "first steps")
    time.sleep(1)
    for h in three:
        r.signal("STOP", *r.nodes[h])
    sh("mkdir backup && cp -a disk-s? backup/")
    for h in three:
        r.signal("CONT", *r.nodes[h])
    need(r.until(r.well, 60), "the job is not well")
    need(push(40) and look() == [50], "later steps")
    r.off(*r.servers)
    for h in three[:2] if CONTROL else three:
        sh(f"rm -rf disk-{h}/*; cp -a backup/disk-{h}/* disk-{h}/")
    for h in three:
        r.again(h)
    r.until(lambda: look(2), 20)
    seen = look(3)
    print(
        f"acknowledged 50 steps, and {good} is late. Expected [50.0] or a job that waits; seen",
        seen,
    )
    r.again(good)
    time.sleep(5)
    if TWO_SHARDS and not CONTROL:
        stopped = r.until(lambda: "that holds version" in r.status().get("waiting_for", ""), 30)
        return seen is not None or not stopped or sh("ls -d disk-*/*/set-aside* || true") != ""
    r.until(r.well, 30)
    after = look()
    print(
        f"{good} is back with its disk untouched. Expected [50.0]; seen",
        after,
        "| waiting for:",
        r.status().get("waiting_for"),
        "| set aside:",
        sh("ls -d disk-*/*/set-aside* || true").split(),
    )
    return int(seen not in (None, [50]) or after != [50])


if __name__ == "__main__":
    conclude(main)
