"""A machine vanishes without closing a connection. Etcd's other members kept theirs to it, and
blocked on them for seconds when it returned. After a mere cut, a healthy host restarted its own
member to get new ones. With --control nothing is cut.
"""

import re
import time
from pathlib import Path

from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    r = Rig(servers=3, machines=1)
    r.worker("m0", "w", floats=1000)

    def saves():
        began = time.monotonic() + 0.5
        return r.until(lambda: max(r.acks(["w"]), default=0) > began, 60)

    def connections():
        ports = f"( sport = :{peer_port} or dport = :{peer_port} )"
        return sh(f"ss -N s1 -Htn state established 'dst {r.ip['s0']} and {ports}'").splitlines()

    def restarts():
        return sum(Path(f"{h}.log").read_text().count("joins etcd") for h in ("s1", "s2"))

    peer_port = re.search(r"peer_address = .*:(\d+)", Path("job/job.toml").read_text())[1]
    need(saves() and r.until(connections, 60), "first steps")
    at_first = restarts()
    if not CONTROL:
        r.cut(["s0"], r.hosts)
        if not r.until(lambda: not connections(), 20):
            print("expected no connection to the member that is cut off; seen:", connections())
            return True
        r.heal()
    need(r.until(r.well, 60) and saves(), "a whole job after the cut")
    print("expected no healthy member to restart; seen:", restarts() - at_first)
    return restarts() > at_first


if __name__ == "__main__":
    conclude(main)
