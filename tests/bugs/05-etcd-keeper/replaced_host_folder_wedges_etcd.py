"""The hosts are handed a new `host` folder by replacing the old one, not by copying files into it.
Each etcd member still runs in the deleted folder, where its certificate is, so it takes no new
connection, and `paceline host` never restarts it. One coordinator's crash then stops the job until
the hosts are restarted. The control copies the files over the old ones.
"""

import time
from pathlib import Path

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude


def main():
    r = Rig(servers=3, machines=1, init="--shards 1", disk="400m")
    r.worker("m0", "w0", floats=1000, pace=0.05)
    assert r.until(lambda: r.acks(["w0"]), 30)
    sh(f"{CLI} certs --job job && {CLI} credentials host --host --job job")
    for h in r.servers:
        sh(f"cp -a host new && sed -i 's|/run/rig/data|/run/rig/disk-{h}|' new/job.toml")
        sh(
            f"cp -r new/* host-{h}/ && rm -r new"
            if CONTROL
            else f"rm -r host-{h} && mv new host-{h}"
        )
        time.sleep(1)
    time.sleep(5)
    status = r.status()
    print(
        "afterwards: can_commit",
        status["can_commit"],
        [(n["name"], n["state"]) for n in status["nodes"] if n["role"] == "etcd"],
    )
    for name in (
        "coordinator0",
        "coordinator1",
        "coordinator2",
    ):  # One at a time. `paceline host` restarts each.
        r.signal("KILL", name)
        time.sleep(4)
    begin = time.monotonic()
    time.sleep(30)
    gap, status = r.gap(["w0"], begin), r.status()
    print(
        f"expected: the job goes on\nseen: the longest time with nothing saved is {gap:.0f} "
        f"s of 30; it waits for: {status['waiting_for']!r}"
    )
    print(
        "a host's log:",
        *[
            line[:230]
            for line in Path("s0.log").read_text().splitlines(True)
            if "[host]" in line or "paceline:" in line
        ][-3:],
    )
    return int(gap > 25)


if __name__ == "__main__":
    conclude(main)
