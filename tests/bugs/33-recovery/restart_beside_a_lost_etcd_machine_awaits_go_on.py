"""One of etcd's three machines is lost for good, and the job goes on. Another then restarts with
its disk whole. Nothing proves that disk, so the job waits, and `status` names the lost machine and
`go-on`. That command succeeds, though no worker runs, and the job goes on. With --control the lost
machine comes back instead.

Promise: docs/promises.md (Lost and old disks)
"""

from counting import push
from rig import Rig
from verdict import CONTROL, conclude, need


def main():
    rig = Rig(servers=4, machines=1, disk="600m", init="--shards 1 --spares 4", spare_roles=False)
    lost, restarted, _ = (host for node, host in rig.host_of.items() if node.startswith("etcd"))
    need(push(1, 90), "a first step")
    rig.off(lost)
    need(push(1, 90), "a step without the lost machine")
    rig.off(restarted)
    rig.again(restarted)
    if CONTROL:
        rig.again(lost)
        return not push(1, 90)
    if not rig.until(lambda: "go-on" in rig.status().get("waiting_for", ""), 120):
        return True
    waiting_for = rig.status()["waiting_for"]
    print("the job waits for:", waiting_for)
    if rig.ip[lost] not in waiting_for or rig.status()["can_commit"]:
        return True
    answer = rig.cli("go-on", "--without", rig.ip[lost], "--timeout", 60)
    print(answer)
    return "error" in answer or not push(1, 90)


conclude(main)
