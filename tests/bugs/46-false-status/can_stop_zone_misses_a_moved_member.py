"""A member of etcd is moved to a host in another member's zone, and its entry keeps its `zone`.
`can-stop ZONE` says yes, and stopping that zone's hosts stops the job. With --spare, a spare with
no `zone` is added on a known host and takes a slot. In the control the entry's `zone` is right.

Promise: docs/deploy.md: `can-stop` says whether the job would go on without a zone
"""
# Variants: --spare

import re
import sys
import time
from pathlib import Path

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude, need


def main():
    rig = Rig(servers=6, machines=1, init="--shards 1")
    file, spare = Path("job/job.toml"), "--spare" in sys.argv
    zone = ["s1", "s4"]  # The hosts of z1.
    parts = re.split(r"(?m)^(?=\[)", file.read_text())
    if spare:
        parts.append(f'\n[[server]]\nname = "new"\naddress = "{rig.ip["s1"]}:7300"\nspare = true\n')
        parts.append('zone = "z1"\n' * CONTROL)
    else:
        at = next(i for i, it in enumerate(parts) if "[[etcd.member]]" in it and '"z0"' in it)
        free = next(h for h in zone if not any("etcd" in node for node in rig.nodes[h]))
        parts[at] = re.sub(r"10\.9\.0\.\d:71", rig.ip[free] + ":73", parts[at])
        if CONTROL:
            parts[at] = parts[at].replace('"z0"', '"z1"')
    file.write_text("".join(parts))
    sh(f"{CLI} certs --job job && {CLI} credentials host --host --job job")
    for h in rig.servers:
        sh(f"cp -a host new && sed -i 's|rig/data|rig/disk-{h}|' new/job.toml")
        sh(f"cp -r new/. host-{h} && rm -r new")
    for h in (h for h in rig.servers if any("coordinator" in node for node in rig.nodes[h])):
        need(rig.cli("can-stop", "--wait", rig.ip[h], "--timeout", 60).get("can_stop"), "a restart")
        rig.signal("TERM", h)
        rig.again(h)
    need(rig.until(rig.well, 60), "all are well")
    if spare:
        leaver = next(n for h in ("s0", "s3") for n in rig.nodes[h] if n.startswith("shard"))
        print("move:", rig.cli("move", leaver))
    rig.worker("m0", "w", floats=10)
    need(rig.until(lambda: rig.acks(["w"]), 60), "it trains")
    answer = rig.cli("can-stop", "z1")
    print("can-stop z1:", answer, "warnings:", rig.status()["warnings"])
    if not answer["can_stop"]:
        return False
    rig.signal("TERM", *zone)
    for h in zone:
        rig.procs[h].wait()
    since = time.monotonic() + 1
    goes_on = rig.until(lambda: rig.acks(["w"])[-1] > since, 15)
    print("the job goes on:", goes_on, "-", rig.status()["waiting_for"])
    return not goes_on


if __name__ == "__main__":
    conclude(main)
