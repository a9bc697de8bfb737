"""A reshard is prepared on the job's own hosts, the power fails, and one host does not return.
`go-on --without HOST` must work at the first try. The control prepares none.

Promise: docs/runbook.md (Going on without a machine)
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


def power_cut(rig):
    rig.off(*rig.servers)
    rig.start("s0")
    rig.start("s1")
    awaited = f"`paceline host` on {rig.ip['s2']},"
    verdict.wait_until(lambda: awaited in rig.status().get("waiting_for", ""), "the wait")


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1")
    verdict.ON_FAILURE.clear()
    if not verdict.CONTROL:
        verdict.need(
            "prepared" in rig.cli("reshard", 2, "--prepare", "--hosts", "hosts.txt"), "plan"
        )
        hand_out(rig.servers)
        time.sleep(2)
    power_cut(rig)
    said = rig.cli("go-on", "--without", rig.ip["s2"], "--timeout", 60)
    print("go-on:", said)
    return "version" not in said


verdict.conclude(main)
