"""A machine vanishes without closing a connection. Etcd's other members keep theirs to it, and
block on them for seconds when it returns, which stalls the job. This checks the connections, not
the time. In the control the machine's processes die with its link up.

Promise: docs/promises.md (Lost and old disks): when one machine restarts, the job goes on
"""

import re
from pathlib import Path

from rig import Rig, sh
from verdict import CONTROL, conclude, wait_until


def main():
    def connections():
        ports = f"( sport = :{port} or dport = :{port} )"
        return sh(f"ss -N s1 -Htn state established 'dst {rig.ip['s0']} and {ports}'")

    rig = Rig(servers=3, machines=0, init="--shards 1")
    port = re.search(r"peer_address = .*:(\d+)", Path("job/job.toml").read_text())[1]
    wait_until(connections, "etcd's connections")
    if not CONTROL:
        rig.cut(["s0"], rig.hosts)
    rig.off("s0")
    is_closed = rig.until(lambda: not connections(), 60 if CONTROL else 8)
    print("connections to the lost machine:", connections() or "none")
    return not is_closed


conclude(main)
