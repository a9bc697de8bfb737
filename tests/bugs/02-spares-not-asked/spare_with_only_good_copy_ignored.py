"""A replica is away for 30 s, a spare takes its slot, and it returns as a spare. Later the shard's
two other machines come back with empty disks. The job goes on by itself from the former holder's
stale copy, although the spare that holds every acknowledged step has been running all the time.
With --control no slot moves, and nothing is lost. With --go-on only one disk is lost.
"""

# Variants: --go-on

import sys
import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    global r
    r = Rig(servers=4, machines=1, init="--shards 1 --spares 1", disk="600m")
    print(*r.layout.splitlines()[3:7], sep="\n")

    def slots():
        return sorted(
            n["name"]
            for n in r.status().get("nodes", [])
            if n["role"] == "replica" and n["shard"] is not None
        )

    first, spare, others = (
        r.host_of["shard0-a"],
        r.host_of["spare0"],
        [r.host_of["shard0-b"], r.host_of["shard0-c"]],
    )
    need(push(10), "first steps")
    if not CONTROL:
        r.off(first)  # After replace_timeout, 30 s, the spare takes the slot by itself.
        need(
            r.until(lambda: slots() == ["shard0-b", "shard0-c", "spare0"], 60),
            "the spare did not take over",
        )
        r.again(first)
    need(r.until(r.well, 30) and push(40) and look() == [50], "later steps")
    need(r.until(r.level, 60), "a replica stays behind")
    time.sleep(1)
    print(
        "acknowledged 50 steps; slots:",
        slots(),
        [
            (n["name"], n["state"], n["version"])
            for n in r.status()["nodes"]
            if n["role"] == "replica"
        ],
    )
    while r.host_of[r.leader("coordinator")] == spare:
        r.signal("KILL", r.leader("coordinator"))
        time.sleep(3)  # The active one is on a machine that fails.
    r.off(*others)
    if "--go-on" in sys.argv:  # Only one disk is lost. The other machine stays down.
        sh(f"rm -rf disk-{others[0]}/*")
        r.again(others[0])
        time.sleep(4)
        print("go-on:", r.cli("go-on", "--without", r.ip[others[1]]))
    else:
        for h in others:
            sh(f"rm -rf disk-{h}/*")
            r.again(h)
    r.until(lambda: r.status().get("can_commit"), 30)
    seen = look()
    s = r.status()
    print("Expected [50.0]; seen", seen, "| waiting for:", s.get("waiting_for"))
    print(
        [
            (n["name"], n["shard"], n["state"], n["version"])
            for n in s["nodes"]
            if n["role"] == "replica"
        ]
    )
    if seen is not None and seen != [50]:
        print("new steps are acknowledged on top of that:", push(1), look())
    return int(seen != [50])


if __name__ == "__main__":
    conclude(main)
