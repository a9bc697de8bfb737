"""One host was left on another release: its ports answer with another protocol's greeting.
`status` must say so, and not only that its nodes are unreachable. With --plain the host has no
coordinator. With --control nothing listens there, and no release may be blamed.

Promise: docs/deploy.md: all hosts run one release
"""

# Variants: --plain
import re
import sys
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, need

OTHER_RELEASE = """
import select, socket, struct, sys
ports = [socket.create_server((sys.argv[1], int(port))) for port in sys.argv[2:]]
while True:
    for port in select.select(ports, [], [])[0]:
        with port.accept()[0] as caller:
            caller.sendall(struct.pack("<8sI52x", b"PACELINE", 11))
            caller.recv(64)
"""


def main():
    rig = Rig(servers=4, machines=0, init="--shards 4")
    plain = "--plain" in sys.argv
    hosts = [h for h in rig.servers if any("coord" in it for it in rig.nodes[h]) != plain]
    need(hosts, "there is such a host")
    ip = rig.ip[hosts[-1]]
    rig.off(hosts[-1])
    if not CONTROL:
        entry = rf'name = "(?:coord|shard).*\naddress = "{re.escape(ip)}:(\d+)"'
        ports = re.findall(entry, Path("job/job.toml").read_text())
        rig.spawn(hosts[-1], "other", sys.executable, "-c", OTHER_RELEASE, ip, *ports)

    def is_named():
        warnings = rig.status().get("warnings", [])
        return any(ip in it and "version 11" in it and "release" in it for it in warnings)

    return rig.until(is_named, 3 if CONTROL else 30) == CONTROL


conclude(main)
