"""A replica's entry names another zone than the other entries of its host. `drain` of the host's
zone leaves it there, does not name it, and says that no shard depends on the zone. With
--unlabelled the entry has no `zone`. In the control its `zone` is right.

Promise: docs/deploy.md: `drain` moves every replica there, and names what stays
"""
# Variants: --unlabelled

import re
import sys
from pathlib import Path

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude

REPLICA = "shard0-a"


class Mislabelled(Rig):
    """The host of REPLICA is the only one in the zone `a`, and has spares beside it."""

    def start(self, h):
        address = f'"{self.ip[self.host_of[REPLICA]]}:'
        wrong = "" if "--unlabelled" in sys.argv else 'zone = "old"'
        for file in Path("job/job.toml"), Path(f"host-{h}/job.toml"):
            entries = file.read_text().split("[[")
            for at, entry in enumerate(entries):
                if address in entry:
                    label = wrong if f'"{REPLICA}"' in entry and not CONTROL else 'zone = "a"'
                    entries[at] = re.sub('zone = "z."', label, entry)
            file.write_text("[[".join(entries))
        super().start(h)


def main():
    rig = Mislabelled(servers=6, machines=0, disk="600m", init="--shards 1 --spares 9")
    said = sh(f"nsenter --net=/run/netns/op {CLI} drain a --job job --timeout 120")
    stays = any(n["name"] == REPLICA and n["shard"] == 0 for n in rig.status()["nodes"])
    staying = rig.cli("drain", "a")["staying"]
    print(f"{said}{REPLICA} holds its slot: {stays}. `staying` has {staying}")
    return stays == ("No shard depends" in said) or stays != (REPLICA in staying)


if __name__ == "__main__":
    conclude(main)
