"""A reshard leaves the job's first three machines with only coordinators and etcd. They are lost
and replaced in turn, and all come back from their first image, which knows of no spare. They found
an etcd of their own, but must not fight for the job. The control gives them the present job file.

Promise: docs/deploy.md (Spare machines)
"""

import time

import verdict
from rig import CLI, Rig, sh

OLD, NEW, SHARDS = ["s0", "s1", "s2"], ["m0", "m1", "m2"], 1
WORKER = """
import sys, time, numpy as np, paceline
me = paceline.connect("workers", name=sys.argv[1])
table, keys, saved = me.sparse(sys.argv[1], dim=1), np.arange(50), 0
log = open(sys.argv[1] + ".acks", "a", buffering=1)
for step in me.steps():
    seen = step.read({table: keys})[table]
    assert (seen == saved).all(), (saved, np.unique(seen))
    try:
        step.push({table: (keys, np.ones((50, 1)))}).wait()
        saved += 1
        print(time.monotonic(), "saved", file=log)
    except paceline.StepDropped:
        pass
    time.sleep(0.03)
"""


def add_spare_machines(rig):
    with open("job/job.toml", "a") as file:
        for i, h in enumerate(NEW):
            entries = [("server", f"spare{i}-{n}") for n in range(SHARDS)]
            entries += [("coordinator", f"coordinator{3 + i}"), ("etcd.member", f"etcd{3 + i}")]
            for n, (kind, name) in enumerate(entries):
                file.write(
                    f'\n[[{kind}]]\nname = "{name}"\naddress = "{rig.ip[h]}:{7100 + 2 * n}"\n'
                    f'http = "{rig.ip[h]}:{7101 + 2 * n}"\nzone = "z{i}"\n'
                    f'data_dir = "/run/rig/data/{name}"\nspare = true\n'
                )
            file.write(f'peer_address = "{rig.ip[h]}:7150"\n')
    sh(f"{CLI} certs --job job && {CLI} credentials workers --job job")
    hand_out()
    for h in NEW:
        rig.start(h)


def hand_out():
    sh(f"{CLI} credentials host --host --job job")
    for h in OLD + NEW:
        sh(
            f"rm -rf new && cp -a host new && mkdir -p host-{h} disk-{h} && "
            f"sed -i 's|/run/rig/data|/run/rig/disk-{h}|' new/job.toml && "
            f"mv new/job.toml job.tmp && cp -a new/. host-{h} && mv job.tmp host-{h}/job.toml"
        )


def move_the_servers(rig):
    rig.list_hosts("next.txt", NEW)
    verdict.need("prepared" in rig.cli("reshard", 2, "--prepare", "--hosts", "next.txt"), "a plan")
    hand_out()
    verdict.need(rig.cli("reshard", 2).get("shards") == 2, "the move")
    hand_out()


def await_slack(rig, host):
    verdict.need(rig.cli("can-stop", rig.ip[host], "--wait").get("can_stop"), "a whole job")


def is_retired(rig, host):
    there = [n for n in rig.status()["nodes"] if n["address"].startswith(rig.ip[host] + ":")]
    return {n["state"] for n in there} == {"retired"}


def count_terms():
    return int(sh("cat s?.log m?.log | grep -c 'is active, in generation'"))


def main():
    rig = Rig(machines=4, init=f"--shards {SHARDS} --set replace_timeout=3")
    for h in OLD:
        sh(f"cp -a host-{h} image-{h}")
    add_spare_machines(rig)
    await_slack(rig, "s0")
    move_the_servers(rig)
    names = ["w0"]
    workers = [rig.worker("m3", name, code=WORKER) for name in names]
    for h in OLD:
        await_slack(rig, h)
        rig.off(h)
        verdict.wait_until(lambda h=h: is_retired(rig, h), "a retirement")
    await_slack(rig, "m0")

    for h in OLD:
        sh(f"find disk-{h} -mindepth 1 -delete")
        if not verdict.CONTROL:  # The control has empty disks too, but the present job file.
            sh(f"rm -r host-{h} && cp -a image-{h} host-{h}")
    terms, lines = count_terms(), len(sh("cat s0.log").splitlines())
    for h in OLD:
        rig.start(h)
    verdict.wait_until(
        lambda: (
            verdict.CONTROL
            or "is part of a majority" in "".join(sh("cat s0.log").splitlines()[lines:])
        ),
        "a second etcd",
    )
    time.sleep(8)
    terms = count_terms() - terms
    resumed = time.monotonic()
    goes_on = rig.until(lambda: rig.acks(names)[-1] > resumed, 30)
    print(f"{terms} coordinators' terms; goes on: {goes_on}")
    if not goes_on or any(worker.poll() is not None for worker in workers):
        return True
    verdict.ON_FAILURE.clear()
    return terms > 20


verdict.conclude(main)
