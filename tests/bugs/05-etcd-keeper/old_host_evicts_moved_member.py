"""A host dies, and its etcd member is moved to another host as the runbook says. When the old host
is repaired and boots with its old job file, it removes the moved member from etcd and puts its own
in. The two go on evicting each other, so the job's etcd has two members for most of the time. The
control gives the old host the new job file before it starts.
"""

import re
import time
from pathlib import Path

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude


def main():
    r = Rig(
        servers=4,
        machines=1,
        init="--shards 1 --spares 4 --set replace_timeout=2",
        disk="400m",
        spare_roles=False,
    )
    old = r.host_of["etcd0"]
    new = next(h for h in r.servers if not any(n.startswith("etcd") for n in r.nodes[h]))
    r.signal("KILL", old)
    text = Path("job/job.toml").read_text()
    entry = re.search(r'\[\[etcd.member\]\]\nname = "etcd0".*?peer_address = .*?\n', text, re.S)[0]
    Path("job/job.toml").write_text(
        text.replace(entry, entry.replace(r.ip[old] + ":71", r.ip[new] + ":75"))
    )
    sh(f"{CLI} certs --job job && {CLI} credentials host --host --job job")
    for h in r.servers:
        if h != old or CONTROL:
            sh(
                f"cp -a host new && sed -i 's|/run/rig/data|/run/rig/disk-{h}|' "
                f"new/job.toml && cp -r new/* host-{h}/ && rm -r new"
            )
    for h in r.servers:
        if h != old:
            assert r.cli("can-stop", "--wait", r.ip[h], "--timeout", 40)["can_stop"]
            r.signal("TERM", h)
            r.again(h)
    assert r.until(
        lambda: [n["state"] for n in r.status()["nodes"] if n["role"] == "etcd"] == ["ok"] * 3, 40
    )

    def ends():
        return Path(new + ".log").read_text().count("etcd0 ended")

    before = ends()
    r.again(old)
    states = []
    for _ in range(15):
        time.sleep(2)
        states += [n["state"] for n in r.status()["nodes"] if n["name"] == "etcd0"]
    print(
        f"expected: the moved member stays in etcd\nseen: it ended {ends() - before} times, "
        f"and was ok in {states.count('ok')} of {len(states)} looks"
    )
    return int(ends() > before)


if __name__ == "__main__":
    conclude(main)
