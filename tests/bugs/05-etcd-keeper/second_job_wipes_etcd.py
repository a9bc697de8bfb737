"""A second job is started on the same hosts, with other ports but the same data folder, which is
`init`'s default. Its replicas refuse the first job's folders, but its `paceline host` deletes the
running job's etcd data. The first job loses its commit record, and with one replica away it stays
stopped. The control gives the second job its own data folder.
"""

import glob
import os
import time

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude


def main():
    r = Rig(servers=3, machines=1, init="--shards 1", disk="700m")
    r.worker("m0", "w0", floats=1000, pace=0.05)
    assert r.until(lambda: r.acks(["w0"]), 30)
    r.signal("STOP", "shard0-c")  # One replica of three is away, which the job tolerates.
    logs = {path: open(path, "rb") for path in glob.glob("disk-s*/etcd*/member/wal/*.wal")}  # noqa: SIM115
    assert len(logs) == 3
    sh(
        f"{CLI} init --job second --hosts hosts.txt --data-dir /run/rig/data --shards 1 "
        f"--first-port 7300 && {CLI} credentials host2 --host --job second"
    )
    for h in r.servers:
        place = f"/run/rig/disk-{h}" + ("/second" if CONTROL else "")
        sh(f"cp -a host2 host2-{h} && sed -i 's|/run/rig/data|{place}|' host2-{h}/job.toml")
        r.spawn(h, "second-" + h, CLI, "host", "--job", f"host2-{h}")

    def deleted():
        return [path for path, log in logs.items() if os.fstat(log.fileno()).st_nlink == 0]

    r.until(deleted, 30)
    time.sleep(5)
    for h in r.servers:
        r.signal("TERM", "second-" + h)
        r.procs["second-" + h].wait()
    begin = time.monotonic()
    time.sleep(30)
    gap = r.gap(["w0"], begin)
    print("expected: the first job's files are untouched, and it goes on")
    print(
        f"seen: {len(deleted())} of its 3 etcd logs were deleted. In the 30 s after the "
        f"second job was stopped, nothing was saved for {gap:.0f} s."
    )
    print("it waits for:", r.status().get("waiting_for"))
    return int(bool(deleted()))


if __name__ == "__main__":
    conclude(main)
