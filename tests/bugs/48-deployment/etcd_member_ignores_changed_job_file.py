"""The operator gives an etcd member another `data_dir` in the job file, to put it on a disk of its
own, and ends its process. `paceline host` starts it again in the old folder, and says nothing.
`status` shows it `ok`. With --port its client port is changed: it comes back on the old one, and is
`unreachable` to a process that has the new file.

With --all every member gets a new folder, and all are killed at once. The job must go on with its
steps. With --control the same change is made to a replica, and takes effect.

Kind: broken promise
Needs: plain use
Promise: O41 (deploy#what-paceline-host-does: "Other changes reach a node when it next starts")
Cause: src/admin/host/etcd_keeper.cc, EtcdKeeper::Update, takes the new job but keeps `member_` and
  `folder_` from the first one.
"""

# Variants: --port --all

import re
import sys
from pathlib import Path

from counting import look, push
from rig import Rig
from verdict import CONTROL, conclude, need


def move_all(r):
    members = [node for node in r.host_of if node.startswith("etcd")]
    for file in Path().glob("host-s?/job.toml"):
        text = file.read_text()
        for member in members:
            text = text.replace(f'/{member}"', f'/moved-{member}"')
        file.write_text(text)
    r.until(lambda: False, 3)
    r.signal("KILL", *members)
    moved = r.until(lambda: len(list(Path().glob("disk-*/moved-*/member"))) == 3 and r.well(), 90)
    return not (moved and push(5, patience=60) and look(patience=60) == [10])


def main():
    r = Rig(servers=3, machines=1, disk="600m")
    need(push(5), "first steps")
    if "--all" in sys.argv and not CONTROL:
        return move_all(r)
    node = next(n for n in r.nodes["s1"] if n.startswith("shard" if CONTROL else "etcd"))
    address = next(n["address"] for n in r.status()["nodes"] if n["name"] == node)
    old, new = (address, r.ip["s1"] + ":7900") if "--port" in sys.argv else ("/" + node, "/moved")
    for file in [Path("job/job.toml"), *Path().glob("host-s?/job.toml")]:
        need(old + '"' in file.read_text(), "the entry is in the job file")
        file.write_text(re.sub(old + '"', new + '"', file.read_text()))
    r.until(lambda: False, 3)
    before = r.pid(node)
    r.signal("TERM", node)
    need(r.until(lambda: r.pid(node) != before, 30), "it is started again")
    moved = r.until(
        lambda: r.well() and ("--port" in sys.argv or Path("disk-s1/moved").exists()), 15
    )
    flags = Path(f"/proc/{r.pid(node)}/cmdline").read_text().split("\0")
    print(f"expected: {node} restarts with {new}. It does: {moved}")
    print("its flags:", *(f for f in flags if re.match("--data-dir|--listen-client", f)))
    print("not ok:", [(n["name"], n["state"]) for n in r.status()["nodes"] if n["state"] != "ok"])
    return not moved


if __name__ == "__main__":
    conclude(main)
