"""The hosts' certificates have two days left. The operator runs `paceline certs`, as he must to add
a host, and does not copy the files to the old hosts, as that recipe does not ask him to. `status`
must still warn of the hosts' own. With --control he has not run it.
"""

import os

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude


class OldRig(Rig):
    def start(self, h):
        if not os.path.exists("old.pem"):
            sh(
                "openssl x509 -in job/tls/node.pem -x509toreq -copy_extensions copy -key "
                "job/tls/node.key | openssl x509 -req -copy_extensions copy -CA job/tls/ca.pem "
                "-CAkey job/tls/ca.key -days 2 -out old.pem && cp old.pem job/tls/node.pem"
            )
        sh(f"cp old.pem host-{h}/tls/node.pem")
        super().start(h)


def main():
    rig = OldRig(init="--shards 1", machines=0)
    if not CONTROL:
        sh(f"{CLI} certs --job job")
    warnings = rig.status()["warnings"]
    print("a host's:", sh("openssl x509 -in host-s0/tls/node.pem -noout -enddate"), warnings)
    named = "node.pem" if CONTROL else ", ".join(rig.ip[h] for h in rig.servers)
    return not any(f"{named} expires" in it for it in warnings)


conclude(main)
