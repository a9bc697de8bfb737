"""A spare machine is late after a power cut, and the job goes on without it. Once it is back, it
must take the seat in etcd of a host that is lost. The control waits for it.

Promise: docs/deploy.md (Spare machines)
"""

import time

import verdict
from rig import Rig


def nodes(rig, host):
    return [n for n in rig.status()["nodes"] if n["address"].startswith(rig.ip[host] + ":")]


def show(rig, host):
    print(host, [(n["name"], n["state"], n["spare"]) for n in nodes(rig, host)])
    print("warnings:", rig.status()["warnings"])


def is_seated(rig, host):
    return any(
        n["state"] == "ok" and not n["spare"] for n in nodes(rig, host) if n["role"] == "etcd"
    )


def main():
    rig = Rig(servers=4, spares=1, init="--shards 1")
    rig.worker("m0", "w", floats=1000)
    verdict.wait_until(lambda: rig.acks(["w"]), "a step")
    rig.off(*rig.servers)
    for host in "s0", "s1", "s2":
        rig.start(host)
    time.sleep(4)
    print("waits for:", rig.status()["waiting_for"])
    if not verdict.CONTROL:
        verdict.need("version" in rig.cli("go-on", "--without", rig.ip["s3"]), "go-on")
        time.sleep(5)
    rig.start("s3")
    verdict.wait_until(lambda: rig.status().get("can_commit"), "the job")
    rig.until(rig.well, 8)
    show(rig, "s3")

    rig.cli("set", "replace_timeout=4")
    rig.off("s0")
    seated = rig.until(lambda: is_seated(rig, "s3"), 25)
    show(rig, "s3")
    rig.until(lambda: not rig.status()["warnings"], 5)
    rig.off("s1")
    time.sleep(2)
    lost = time.monotonic()
    goes_on = rig.until(lambda: rig.acks(["w"])[-1] > lost, 10)
    print(f"seated: {seated}; goes on after the next loss: {goes_on}")
    verdict.ON_FAILURE.clear()
    return not seated


verdict.conclude(main)
