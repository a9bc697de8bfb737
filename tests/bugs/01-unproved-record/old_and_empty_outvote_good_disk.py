"""While one of etcd's machines is down, the others lose power. It returns, one of them with an old
disk and one with an empty disk, and the machine with the good replica is late. The two stale etcd
members elect a leader whose record vouches for two stale replicas, so the job goes on from less and
the good disk is set aside. With --control no disk is empty, and nothing is lost.
"""

import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    global r
    r = Rig(servers=4, machines=1, init="--shards 1", disk="600m")
    print(*r.layout.splitlines()[3:7], sep="\n")

    def has(h, kind):
        return any(n.startswith(kind) for n in r.nodes[h])

    away, old = [h for h in r.servers if has(h, "etcd") and has(h, "shard")]
    (empty,), (good,) = (
        [h for h in r.servers if not has(h, "shard")],
        [h for h in r.servers if not has(h, "etcd")],
    )
    need(push(10), "first steps")
    r.signal("STOP", *r.nodes[old])
    sh(f"cp -a disk-{old} snapshot")
    r.signal("CONT", *r.nodes[old])  # A snapshot of a running machine's disk.
    need(r.until(r.well, 60), "the job is not well")
    time.sleep(2)
    r.off(away)
    need(push(40) and look() == [50], "later steps")
    print(f"acknowledged 50 steps, the last 40 while {away} was down")
    r.off(old, empty, good)
    sh(f"rm -rf disk-{old}/* && cp -a snapshot/* disk-{old}/")
    if not CONTROL:
        sh(f"rm -rf disk-{empty}/*")
    r.again(away)
    r.again(old)
    r.again(empty)
    r.until(lambda: look(2), 25)
    seen = look(3)
    print(
        f"{old} is back with an old disk, {empty} with "
        f"{'its own' if CONTROL else 'an empty one'}. Expected a job that waits; seen",
        seen,
        "| waiting for:",
        r.status().get("waiting_for"),
    )
    r.again(good)
    r.until(r.well, 60)
    time.sleep(2)
    after = look()
    print(
        f"{good} is back with its disk untouched. Expected [50.0]; seen",
        after,
        "| set aside:",
        sh("ls -d disk-*/*/set-aside* || true").split(),
    )
    return int(seen not in (None, [50]) or after != [50])


if __name__ == "__main__":
    conclude(main)
