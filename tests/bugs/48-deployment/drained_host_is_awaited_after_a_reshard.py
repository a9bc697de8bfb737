"""A reshard leaves a host with only a spare member of etcd. It is lost and drained, so the job must
not wait for it after a power cut. The control has no reshard.

Promise: docs/deploy.md (Spare machines)
"""

import time

import verdict
from rig import CLI, Rig, sh


def hand_out(hosts):
    sh(f"{CLI} credentials host --host --job job")
    for h in hosts:
        sh(
            f"rm -rf new && cp -a host new && sed -i 's|/run/rig/data|/run/rig/disk-{h}|' "
            f"new/job.toml && mv new/job.toml job.tmp && cp -a new/. host-{h} && "
            f"mv job.tmp host-{h}/job.toml"
        )


def survives_a_power_cut(rig, hosts):
    rig.off(*hosts)
    for host in hosts:
        rig.start(host)
    goes_on = rig.until(lambda: rig.status().get("can_commit"), 20)
    print(f"goes on: {goes_on}. Waits for: {rig.status().get('waiting_for')}")
    return goes_on


def main():
    rig = Rig(servers=4, init="--shards 2 --spares 4")
    spare = next(n for n in rig.status()["nodes"] if n["role"] == "etcd" and n["spare"])
    lost = rig.host_of[spare["name"]]
    others = [host for host in rig.servers if host != lost]
    if not verdict.CONTROL:
        rig.list_hosts("next.txt", others)
        verdict.need(
            "prepared" in rig.cli("reshard", 1, "--prepare", "--hosts", "next.txt"), "plan"
        )
        hand_out(rig.servers)
        verdict.need(rig.cli("reshard", 1).get("shards") == 1, "the move")
        hand_out(rig.servers)
    rig.off(lost)
    time.sleep(3)
    verdict.wait_until(lambda: rig.status().get("can_commit"), "the job")
    drained = rig.cli("drain", rig.ip[lost])
    print("drain:", drained)
    if "error" in drained or spare["name"] in drained["staying"]:
        return False  # The operator has been told.
    time.sleep(8)
    print("warnings:", rig.status()["warnings"])
    verdict.ON_FAILURE.clear()
    if survives_a_power_cut(rig, others):
        return False
    print("go-on:", rig.cli("go-on", "--without", rig.ip[lost]).get("version"))
    time.sleep(8)
    survives_a_power_cut(rig, others)
    return True


verdict.conclude(main)
