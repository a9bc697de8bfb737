"""With operator or worker credentials, `can-stop` does not count etcd's members, because those
folders do not list them. While one of etcd's three hosts is down it answers "Yes: the job would go
on" for a second one, and restarting that host stops the job until the first returns or `go-on` is
run. The control asks with the job's own folder, which says No.
"""

import subprocess
import time

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude


def main():
    r = Rig(
        servers=5, machines=1, init="--shards 1 --spares 2 --set replace_timeout=2", disk="400m"
    )
    sh(f"{CLI} credentials operator --operator --job job")
    folder = "job" if CONTROL else "operator"
    r.worker("m0", "w0", floats=1000, pace=0.05)
    assert r.until(lambda: r.acks(["w0"]), 30)
    first, second = r.host_of["etcd0"], r.host_of["etcd1"]
    r.off(first)

    def healed():
        holders = [n for n in r.status()["nodes"] if n["shard"] is not None]
        return all(n["state"] == "ok" and r.host_of[n["name"]] != first for n in holders)

    time.sleep(1)
    assert r.until(healed, 40), "no spare stood in"
    print(f"{first}, with etcd0, is dead, and every shard has three replicas again")
    said = subprocess.run(
        ["nsenter", "--net=/run/netns/op", CLI, "can-stop", r.ip[second], "--job", folder],
        capture_output=True,
        text=True,
    )
    print(
        f"can-stop {second} with the folder '{folder}':", said.stdout.strip(), said.stderr.strip()
    )
    if said.returncode != 0:
        return 0
    r.signal("TERM", second)
    r.again(second)
    begin = time.monotonic()
    time.sleep(25)
    gap, status = r.gap(["w0"], begin), r.status()
    print(
        f"expected: No, or a job that goes on\nseen: after {second} was restarted, nothing "
        f"was saved for {gap:.0f} s; the job waits for: {status['waiting_for']}"
    )
    return int(gap > 20 and not status["can_commit"])


if __name__ == "__main__":
    conclude(main)
