"""P7 and the runbook's "put the newer disks back": one machine has been away, and the other two
boot without their data disks, so the job goes on from the stale one. When both disks are put back,
recovery takes its version from them and its ledger from the stale one. Both good copies are set
aside, and the job stops with "no copy is left". With --control the third machine has not been away.
"""

import time

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    global r
    r = Rig(servers=3, machines=1, disk="600m")
    need(push(10), "first steps")
    time.sleep(1)
    stays = r.host_of[r.leader("coordinator")]
    other, away = [h for h in r.servers if h != stays]
    if not CONTROL:
        r.off(away)
    need(push(40) and look() == [50], "later steps")
    time.sleep(1)
    r.off(*r.servers)
    for h in (stays, other):
        sh(f"mkdir kept-{h} && mv disk-{h}/* kept-{h}/")
    for h in r.servers:
        r.again(h)
    r.until(lambda: r.status().get("can_commit"), 25)
    print("acknowledged 50 steps; without two disks the job reads", look(3))
    r.off(*r.servers)
    for h in (stays, other):
        sh(f"rm -rf disk-{h}/* && mv kept-{h}/* disk-{h}/")
    for h in r.servers:
        r.again(h)
    r.until(r.well, 45)
    after = look()
    print(
        "both disks are back. Expected [50.0], or at least a job that runs; seen",
        after,
        "| waiting for:",
        r.status().get("waiting_for"),
        "| set aside:",
        sh("ls -d disk-*/*/set-aside* || true").split(),
    )
    return int(after is None)


if __name__ == "__main__":
    conclude(main)
