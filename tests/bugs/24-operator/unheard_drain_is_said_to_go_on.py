"""The operator's machine is cut from the active coordinator's host only, and `mode` still works.

`drain` waits out its timeout and says that the move "goes on", but no coordinator ever began it.
`status` says that the job cannot commit. In the control a standby's host is cut instead.
"""

from counting import push
from rig import Rig
from verdict import CONTROL, conclude, need


def main():
    rig = Rig(servers=4, machines=1, init="--shards 1 --spares 4")
    active = rig.leader("coordinator")
    standby = next(it for it in rig.host_of if it.startswith("coordinator") and it != active)
    rig.cut([rig.host_of[standby if CONTROL else active]], ["op"])
    need("boundary" in rig.cli("mode", 1), "a standby passes a command on")
    said = rig.cli("drain", rig.ip[rig.host_of["shard0-a"]], "--timeout", 10)
    can_commit = rig.status()["can_commit"]
    need(push(3), "the job commits")
    rig.heal()

    def has_moved():
        return any(it["name"] == "shard0-a" and it["shard"] is None for it in rig.status()["nodes"])

    moved = rig.until(has_moved, 10)
    print(f"drain: {said}\nthe replica has moved: {moved}\nstatus had can_commit: {can_commit}")
    return "goes on" in said.get("error", "goes on") and not moved


conclude(main)
