"""With five replicas in three zones, as `init` lays them out, a zone holds two of each shard.
`drain` of that zone is always refused, though free spares stand in a new zone: "shard 0 moves one
replica at a time, and spare0 is to take another slot". No move is under way, so asking again never
helps.

With --control the same two replicas are moved with `paceline move`, in turn, and that works.

Kind: broken promise
Needs: plain use
Promise: O51 (deploy#spares-and-moves: "Moves every replica there, or none if spares are short")
Cause: src/core/protocol/coordinator/slot_planner.cc, SlotPlanner::OnRequest: the second replica is
  refused because of the first one's place in the same draft plan, and the whole draft is dropped.
"""

import re
from pathlib import Path

from counting import push
from rig import Rig
from verdict import CONTROL, conclude, need


class SparesInNewZone(Rig):
    def start(self, h):
        for file in Path("job/job.toml"), Path(f"host-{h}/job.toml"):
            entries = file.read_text().split("[[")
            entries = [re.sub('"z."', '"z3"', e) if "spare = true" in e else e for e in entries]
            file.write_text("[[".join(entries))
        super().start(h)


def main():
    r = SparesInNewZone(
        servers=6, machines=1, disk="600m", init="--shards 1 --replicas 5 --spares 3"
    )
    need(push(10), "first steps")

    def replicas_in(zone):
        nodes = r.status()["nodes"]
        return [n["name"] for n in nodes if n["shard"] is not None and n["zone"] == zone]

    zone = next(z for z in ("z0", "z1", "z2") if len(replicas_in(z)) == 2)
    for name in replicas_in(zone):
        print(r.cli(*(["move", name] if CONTROL else ["drain", zone]), "--timeout", 30))
    print(f"expected no replica in {zone}. Seen:", replicas_in(zone))
    return bool(replicas_in(zone))


if __name__ == "__main__":
    conclude(main)
