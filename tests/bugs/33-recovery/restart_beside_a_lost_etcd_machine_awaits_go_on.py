"""One of etcd's three machines is lost for good, and the job goes on. Another then restarts with
its disk whole. The job stays stopped until the operator runs `go-on`, though it has a fourth host.

With --control the lost machine comes back too.
Kind: hang
Needs: two ordinary faults
Promise: docs/promises.md: the job goes on while a majority is up
Cause: a member that has restarted cannot prove alone that its disk is not an old one, and no spare
  takes the place of the lost member.
"""

# Open: hang.
from counting import push
from rig import Rig
from verdict import CONTROL, conclude, need


def main():
    rig = Rig(servers=4, machines=1, disk="600m", init="--shards 1 --spares 4")
    lost, restarted, _ = (host for node, host in rig.host_of.items() if node.startswith("etcd"))
    need(push(1, 90), "a first step")
    rig.off(lost)
    need(push(1, 90), "a step without the lost machine")
    rig.off(restarted)
    rig.again(restarted)
    if CONTROL:
        rig.again(lost)
    if push(1, 90 if CONTROL else 20):
        return False
    print("no step is saved. The job waits for:", rig.status().get("waiting_for"))
    return True


conclude(main)
