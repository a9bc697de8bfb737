"""Only the link between the active coordinator's host and an unused spare machine is cut, for
longer than `replace_timeout`. The other hosts reach it all the while, so it must not be retired.
The control cuts its link to another host.

Promise: docs/deploy.md#spare-machines
"""

# Open: the active coordinator goes by what it hears itself.

import time

import verdict
from rig import Rig


def main():
    rig = Rig(servers=4, spares=1, machines=1, init="--shards 1")
    verdict.ON_FAILURE.clear()
    rig.cli("set", "replace_timeout=5")
    leader = rig.host_of[rig.leader("coordinator")]
    verdict.need(leader != "s3", "a leader on a host in use")
    other = next(h for h in rig.servers if h != leader)
    rig.cut([other if verdict.CONTROL else leader], ["s3"])
    time.sleep(15)
    rig.heal()
    time.sleep(4)
    retired = [n["name"] for n in rig.status()["nodes"] if n["state"] == "retired"]
    print("retired:", retired, "warnings:", rig.status()["warnings"])
    return bool(retired)


verdict.conclude(main)
