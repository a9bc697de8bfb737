"""A host dies, and the coordinators restart some time later. The operator then retires the host as
the manual says: `drain` succeeds, and `can-stop` says yes. But `drain` has silently left out the
host's idle spare, which this coordinator has never heard. After the next full stop the job waits
for that spare for ever. With --control the coordinators do not restart.
"""

from counting import push
from rig import Rig
from verdict import CONTROL, conclude, need


def main():
    rig = Rig(servers=4, machines=1, init="--shards 2 --spares 4", spare_roles=False)
    lost = next(h for h in rig.servers if not any("etcd" in n for n in rig.nodes[h]))
    rest = [host for host in rig.servers if host != lost]
    servers = [name for name in rig.nodes[lost] if "coordinator" not in name]

    def all_have_left():
        events = str(rig.cli("events"))
        return all(f"{name} has left" in events for name in servers)

    need(push(5, 60), "no steps were saved")
    rig.off(lost)
    if not CONTROL:
        rig.signal("KILL", *(n for host in rest for n in rig.nodes[host] if "coordinator" in n))
    need(push(5, 60) and "vacated" in rig.cli("drain", rig.ip[lost]), "drain failed")
    rig.until(all_have_left, 60)
    need(push(5, 60), "the job is not well")
    rig.off(*rest)
    for host in rest:
        rig.again(host)
    goes_on = rig.until(lambda: rig.status().get("can_commit"), 60)
    print("expected: the job goes on without the drained host")
    print("seen:", "it does" if goes_on else "it waits for " + rig.status()["waiting_for"])
    return not goes_on


if __name__ == "__main__":
    conclude(main)
