"""P7 (C14): all three machines boot without their data disks, and the job rightly stays stopped.
The disk that is put back first holds the last commit record, but its replicas had stalled. Its host
must hand that record to the etcd that runs meanwhile, or the job goes on from the stale replicas.
With --control they did not stall."""

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    r = Rig(servers=3, machines=1, init="--shards 1", disk="600m")

    def waits_for(text):
        return text in r.status().get("waiting_for", "")

    need(push(10, 60) and r.until(r.well, 60), "first steps")
    if not CONTROL:
        r.signal("STOP", *[node for node in r.nodes["s2"] if node.startswith("shard")])
    # Without the first machine, every commit must reach the third's etcd member.
    r.signal("STOP", *[node for node in r.nodes["s0"] if node.startswith("etcd")])
    need(push(40, 60) and look(60) == [50], "later steps")
    r.off(*r.servers)
    for host in r.servers:
        sh(f"mkdir kept-{host} && mv disk-{host}/* kept-{host}/")
        r.again(host)
    need(r.until(lambda: waits_for("a disk that holds the job"), 60), "the job should wait")

    def put_back(host):
        r.off(host)
        sh(f"rm -rf disk-{host}/* && mv kept-{host}/* disk-{host}/")
        r.again(host)

    put_back("s2")
    r.until(lambda: r.status().get("can_commit") or waits_for("which was committed"), 60)
    seen = look(3)
    print("One disk is back. Expected [50.0] or a job that waits; seen", seen)
    put_back("s1")
    after = look(90)
    print("Two are back. Expected [50.0]; seen", after)
    return seen not in (None, [50]) or after != [50]


conclude(main)
