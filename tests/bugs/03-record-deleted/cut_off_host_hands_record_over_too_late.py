"""All three machines boot without their data disks, and the job rightly stays stopped. The disk
that is put back first holds the last commit record, but its replicas had stalled. Its host cannot
reach etcd, and after 10 s starts its servers without having handed the record over, so the job goes
on from the stale replicas. With --control it can reach etcd.
"""

import tomllib
from pathlib import Path

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    r = Rig(servers=3, machines=1, init="--shards 1", disk="600m")

    def waits_for(text):
        return text in r.status().get("waiting_for", "")

    need(push(10, 60) and r.until(r.well, 60), "first steps")
    r.signal("STOP", *[node for node in r.nodes["s2"] if node.startswith("shard")])
    # Without the first machine, every commit must reach the third's etcd member.
    r.signal("STOP", *[node for node in r.nodes["s0"] if node.startswith("etcd")])
    need(push(40, 60) and look(60) == [50], "later steps")
    r.off(*r.servers)
    for host in r.servers:
        sh(f"mkdir kept-{host} && mv disk-{host}/* kept-{host}/")
        r.again(host)
    need(r.until(lambda: waits_for("a disk that holds the job"), 60), "the job should wait")

    r.off("s2")
    sh("rm -rf disk-s2/* && mv kept-s2/* disk-s2/")
    if not CONTROL:
        for member in tomllib.loads(Path("job/job.toml").read_text())["etcd"]["member"]:
            r.drop(["s2"], ["s0", "s1"], f"tcp dport {member['address'].rpartition(':')[2]}")
    r.again("s2")

    def has_decided():
        holds_back = "servers wait until etcd" in Path("s2.log").read_text()
        return holds_back or r.status().get("can_commit") or waits_for("which was committed")

    r.until(has_decided, 40)
    seen = look(5)
    print("One disk is back. Expected [50.0] or a job that waits; seen", seen)
    if seen is None:
        r.heal()
        need(r.until(lambda: waits_for("which was committed"), 60), "the record should be heard")
    return seen not in (None, [50])


if __name__ == "__main__":
    conclude(main)
