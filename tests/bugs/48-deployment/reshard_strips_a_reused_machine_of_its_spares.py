"""A retired machine is made a spare machine again. A reshard must give it new spare servers. The
control adds a machine that is new to the job.

Promise: docs/resharding.md (On several hosts)
"""

import re
import time
from pathlib import Path

import verdict
from rig import CLI, Rig, sh


def hand_out(hosts):
    sh(f"{CLI} credentials host --host --job job")
    for h in hosts:
        sh(
            f"rm -rf new && cp -a host new && mkdir -p host-{h} disk-{h} && "
            f"sed -i 's|/run/rig/data|/run/rig/disk-{h}|' new/job.toml && "
            f"mv new/job.toml job.tmp && cp -a new/. host-{h} && mv job.tmp host-{h}/job.toml"
        )


def add_spare_machine(rig, model, new, running):
    file = Path("job/job.toml")
    text = file.read_text()
    for entry in re.split(r"(?m)^(?=\[)", text):
        if f'"{rig.ip[model]}:' in entry:
            entry = re.sub(r'(?m)^((?:name|data_dir) = ".*)"', r'\1-new"', entry)
            text += "\n" + entry.replace(f'"{rig.ip[model]}:71', f'"{rig.ip[new]}:72')
    file.write_text(text)
    sh(f"{CLI} certs --job job")
    hand_out([*running, new])
    rig.start(new)
    for h in running:
        verdict.need(rig.cli("can-stop", rig.ip[h], "--wait").get("can_stop"), "a restart")
        rig.signal("TERM", h)
        rig.again(h)
    verdict.need(rig.cli("can-stop", rig.ip[running[0]], "--wait").get("can_stop"), "a whole job")


def nodes(rig, host):
    return [n for n in rig.status()["nodes"] if n["address"].startswith(rig.ip[host] + ":")]


def main():
    rig = Rig(servers=4, spares=1, init="--shards 1 --set replace_timeout=8")
    rig.off("s0")
    verdict.wait_until(lambda: {n["state"] for n in nodes(rig, "s0")} == {"retired"}, "retired")
    working = ["s1", "s2", "s3"]
    spare = "m0" if verdict.CONTROL else "s0"  # The control adds a machine that is new to the job.
    add_spare_machine(rig, "s3", spare, working)
    print("before:", [(n["name"], n["state"]) for n in nodes(rig, spare)])

    rig.list_hosts("next.txt", working)
    verdict.need("prepared" in rig.cli("reshard", 2, "--prepare", "--hosts", "next.txt"), "a plan")
    hand_out([*working, spare])
    verdict.need(rig.cli("reshard", 2).get("shards") == 2, "the move")
    hand_out([*working, spare])
    time.sleep(3)
    print("after:", [(n["name"], n["state"]) for n in nodes(rig, spare)])
    print("warnings:", rig.status()["warnings"])

    rig.off("s1")
    took_over = rig.until(lambda: sum(n["shard"] is not None for n in nodes(rig, spare)) == 2, 25)
    print(f"took over: {took_over}; warnings: {rig.status()['warnings']}")
    verdict.ON_FAILURE.clear()
    return not took_over


verdict.conclude(main)
