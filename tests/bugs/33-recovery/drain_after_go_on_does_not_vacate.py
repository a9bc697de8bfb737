"""A host misses a power cut's restart, so the operator runs `go-on --without` it, and then `drain`s
it, to retire it. It comes back. The next move puts a replica on it again, though a spare that was
never drained is free, and does not say so. The operator was told that no shard depends on that
host.

With --control the host is only switched off before the drain, and no `go-on` is needed.

Kind: broken promise
Needs: ordinary fault
Promise: O51 (deploy#spares-and-moves: its servers "are a last resort from then on ... and a move
  that uses one says so")
Cause: src/core/protocol/coordinator/release_watch.cc keeps one entry for both "given up" and
  "vacated", and OnVacate leaves an existing one as it is. SlotPlanner::WasVacated counts only
  entries with given_up_at == 0.
"""

import time

from counting import push
from rig import Rig
from verdict import CONTROL, conclude, need


def main():
    r = Rig(servers=6, machines=1, disk="600m", init="--shards 1 --spares 12")
    need(push(10), "first steps")
    host = r.host_of["shard0-a"]

    def holders():
        return {n["name"] for n in r.status()["nodes"] if n["shard"] is not None}

    before = holders() - {"shard0-a"}
    if CONTROL:
        r.off(host)
    else:
        r.off(*r.servers)
        for h in set(r.servers) - {host}:
            r.again(h)
        time.sleep(3)
        need("version" in r.cli("go-on", "--without", r.ip[host]), "go-on")
    need(r.cli("drain", r.ip[host], "--timeout", 30).get("vacated") == ["shard0-a"], "the drain")
    r.again(host)
    need(r.until(r.well, 30) and push(10), "the drained host is back")
    (stand_in,) = holders() - before
    print("move:", r.cli("move", stand_in, "--timeout", 30))
    (newcomer,) = holders() - before
    print(f"drained {host}. Expected: {stand_in} gives way to the other spare on its own host.")
    print(f"Seen: {newcomer}, on {r.host_of[newcomer]}")
    return r.host_of[newcomer] == host


if __name__ == "__main__":
    conclude(main)
