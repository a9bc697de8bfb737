"""A standby answers the operator, but reaches none of the other hosts. `can-stop` said that the job
would go on without every other coordinator. With --control no link is cut.
"""

from rig import Rig
from verdict import CONTROL, conclude, need


def main():
    rig = Rig(machines=0, init="--shards 1")
    coordinators = [name for name in rig.host_of if "coordinator" in name]
    leader = rig.leader("coordinator")
    standby = next(name for name in coordinators if name != leader)
    others = [name for name in coordinators if name != standby]

    def answer():
        return rig.cli("can-stop", *others)

    need(rig.until(lambda: answer()["can_stop"], 60), "a yes while all is well")
    if CONTROL:
        return False
    rig.cut([rig.host_of[standby]], rig.servers)
    noticed = rig.until(lambda: standby in answer()["reason"], 60)
    print(f"expected: a no that names {standby}; seen: {answer()}")
    return not noticed


if __name__ == "__main__":
    conclude(main)
