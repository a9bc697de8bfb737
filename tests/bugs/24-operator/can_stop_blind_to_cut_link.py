"""O7: `can-stop` says yes to a host that is the only bridge between the two others.

With one link cut the job runs on, through the host of etcd's leader. It would stop without that
host, without its replica alone, or without its etcd member alone. The control cuts no link.
"""

from rig import Rig
from verdict import CONTROL, conclude, need


def main():
    rig = Rig(machines=0, init="--shards 1")
    member = rig.leader("etcd")
    bridge = rig.host_of[member]
    one, other = (host for host in rig.servers if host != bridge)

    def replica_on(host):
        return next(name for name in rig.nodes[host] if name.startswith("shard"))

    def comes_to(expected, place):
        agrees = rig.until(lambda: rig.cli("can-stop", place).get("can_stop") is expected, 60)
        print(f"can-stop {place}: {'' if agrees else 'never '}{expected}")
        return agrees

    need(comes_to(True, rig.ip[bridge]), "a yes while all is well")
    if CONTROL:
        return False
    rig.cut([one], [other])
    # The job may stop for a moment at the cut, and any answer is then no.
    need(comes_to(True, replica_on(one)), "a yes for a replica that is no bridge")
    return not all(comes_to(False, place) for place in (replica_on(bridge), member, rig.ip[bridge]))


conclude(main)
