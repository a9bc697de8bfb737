"""A job has moved onto other hosts. Its first hosts come back from a backup of before that, while
the new ones are cut off, and steps are saved on the old servers. The first hosts restart without
etcd's folders, and the link is mended. The job must stop and let the operator choose. The control
keeps those folders.

Promise: docs/resharding.md (On several hosts)
"""
# Open: only etcd's record speaks for the servers of an earlier layout.

import subprocess
import sys
import time

import verdict
from rig import CLI, Rig, sh

OLD, NEW = ["s0", "s1", "s2"], ["m0", "m1", "m2"]
CLIENT = """
import sys, numpy as np, paceline
with paceline.connect("workers", timeout=60) as me:
    table = me.dense("t", size=8)
    for _ in range(int(sys.argv[1])):
        me.begin(timeout=60).push({table: np.ones(8)}).wait(timeout=60)
print(paceline.observe("workers").read({"t": None}, timeout=60)["t"][0])
"""


def push(steps):
    line = ["nsenter", "--net=/run/netns/op", sys.executable, "-c", CLIENT, str(steps)]
    return float(subprocess.run(line, capture_output=True, text=True, check=True).stdout)


def hand_out(hosts):
    sh(f"{CLI} credentials host --host --job job")
    for h in hosts:
        sh(
            f"rm -rf new && cp -a host new && mkdir -p host-{h} disk-{h} && "
            f"sed -i 's|/run/rig/data|/run/rig/disk-{h}|' new/job.toml && "
            f"mv new/job.toml job.tmp && cp -a new/. host-{h} && mv job.tmp host-{h}/job.toml"
        )


def start(rig, hosts):
    for h in hosts:
        rig.start(h)


def main():
    rig = Rig(servers=3, machines=3, init="--shards 1")
    verdict.ON_FAILURE.clear()
    push(10)
    rig.off(*OLD)
    for h in OLD:
        sh(f"mkdir backup-{h} && cp -a host-{h} backup-{h}/etc && cp -aT disk-{h} backup-{h}/var")
    start(rig, OLD)
    rig.list_hosts("next.txt", NEW)
    verdict.need("prepared" in rig.cli("reshard", 2, "--prepare", "--hosts", "next.txt"), "step 1")
    hand_out(OLD + NEW)
    start(rig, NEW)
    verdict.need(rig.cli("reshard", 2).get("shards") == 2, "step 3")
    hand_out(OLD + NEW)
    verdict.need(push(1) == 11, "a step on the new servers")

    rig.cut(OLD, NEW)
    rig.off(*OLD)
    for h in OLD:
        sh(f"find disk-{h} -mindepth 1 -delete && cp -aT backup-{h}/var disk-{h}")
        sh(f"rm -r host-{h} && cp -a backup-{h}/etc host-{h}")
    start(rig, OLD)
    verdict.need(push(20) == 30, "steps on the old servers")
    rig.off(*OLD)
    if not verdict.CONTROL:
        sh("rm -r disk-s*/etcd*")
    rig.heal()
    start(rig, OLD)

    def has_met_them():
        status = rig.status()
        knows = any(node["name"] == "shard1-a.1" for node in status.get("nodes", []))
        return knows and (status["can_commit"] or "history" in status["waiting_for"])

    time.sleep(8)
    verdict.wait_until(has_met_them, "the new servers")
    status = rig.status()
    print({key: status.get(key) for key in ("can_commit", "waiting_for", "warnings")})
    if not status["can_commit"]:
        return False
    seen = push(0)
    print(f"30 steps were acknowledged, and the job goes on with {seen}")
    rig.events(3)
    print("set aside:", sh("find disk-* -name 'set-aside*'") or "nothing")
    return seen != 30


verdict.conclude(main)
