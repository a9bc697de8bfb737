"""The manual says to run `paceline certs` to renew certificates, to move an etcd member, or to add
a spare on a new host. On a job made with --trusted-network, whose etcd does have certificates, that
also turns TLS on. The operator's folder then cannot reach the running job, and each node that
restarts is shut out, so the job stops. The control does the same on a job that has TLS.
"""

import time

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude


def main():
    r = Rig(
        servers=3,
        machines=1,
        init="--shards 1" + ("" if CONTROL else " --trusted-network"),
        disk="400m",
    )
    r.worker("m0", "w0", floats=1000, pace=0.05)
    assert r.until(lambda: r.acks(["w0"]), 30)
    print(
        sh(
            f"{CLI} certs --job job && {CLI} credentials host --host --job job && {CLI} "
            "credentials workers --job job"
        )
    )
    for h in r.servers:
        sh(
            f"sed 's|/run/rig/data|/run/rig/disk-{h}|' host/job.toml > staged.toml && cp -r "
            f"host/*tls host-{h}/ && mv staged.toml host-{h}/job.toml"
        )
    time.sleep(2)
    status = r.status()
    print(
        "status with the job's own folder: can_commit",
        status.get("can_commit"),
        "|",
        status.get("waiting_for", status),
    )
    for name in ("shard0-a", "shard0-b"):  # One crash at a time. `paceline host` restarts each.
        r.signal("KILL", name)
        time.sleep(8)
    begin = time.monotonic()
    time.sleep(15)
    gap = r.gap(["w0"], begin)
    print(
        "expected: the job goes on after a renewal and two crashes in turn\nseen: the "
        f"longest time with nothing saved is {gap:.0f} s of 15"
    )
    return int(gap > 14 or not status.get("can_commit"))


if __name__ == "__main__":
    conclude(main)
