"""A replica that returns after `go-on` is killed while it moves its files to `set-aside-*`. When it
starts again with its snapshot moved, it takes the abandoned log for its own. After 60 more steps
one segment is deleted and the other written to, with no copy set aside. If logs move first, none is
lost.

With --control it is killed just before the first file moves, and all are kept.

Kind: lost data
Needs: rare (a kill between two renames, here timed by strace, with the snapshot listed first)
Promise: C30 (promises#lost-and-old-disks: "Nothing that a job has gone on without is overwritten")
Cause: src/nodes/replica/server.cc, SetAside, renames the files one by one, and nothing finishes
  that at the next start.
"""

import time
from pathlib import Path

from counting import client, look, push
from rig import CLI, Rig, sh
from verdict import CONTROL, conclude, need

LARGE = """
w = paceline.connect("workers")
t = w.dense("large", size=1_000_000)
for _ in range(10):
    w.begin().push({t: np.ones(1_000_000)}).wait()
w.close()"""


def contents(folder, pattern):
    """A log's reserved zeros do not count."""
    return {hash(f.read_bytes().rstrip(b"\0")): f.name for f in folder.glob(pattern)}


def main():
    r = Rig(servers=3, machines=1, disk="600m", init="--shards 1")
    node = next(n for n in r.nodes["s0"] if n.startswith("shard"))
    folder = Path("disk-s0", node).absolute()
    need(push(10), "first steps")
    r.off("s1")
    need(r.until(lambda: client(LARGE) and not list(folder.glob("*01.log")), 30), "a snapshot")
    need(push(20), "more steps that s1 lacks")
    r.off("s0", "s2")
    sh("rm -rf disk-s2/*")
    r.again("s1"), r.again("s2")
    time.sleep(3)
    need("version" in r.cli("go-on", "--without", r.ip["s0"]) and push(5), "go-on")
    # The order of a folder's files is chance on ext4. Here the last to be named comes first.
    sh(f"cd {folder} && mv snapshot x && mv x snapshot")
    before = contents(folder, "*")
    when = 1 if CONTROL else list(before.values()).index("snapshot") + 2
    inject = f"inject=rename,renameat,renameat2:signal=KILL:when={when}"
    only = [word for name in before.values() for word in ("-P", folder / name)]
    server = [CLI, "server", "--job", "host-s0", "--name", node]
    r.spawn(
        "s0", "traced", "strace", "-f", "-e", "trace=/rename", "-e", inject, *only, *server
    ).wait(40)
    r.again("s0")
    time.sleep(3)
    well = r.until(r.well, 30) and look() == [15]
    for _ in range(6):
        need(client(LARGE).returncode == 0, "training goes on")
    r.off("s0")
    kept = contents(folder, "set-aside-*/*") | contents(folder, "*.log")
    gone = sorted(name for content, name in before.items() if content not in kept)
    print("it held", sorted(before.values()), "\ngone:", gone, "\nit has caught up:", well)
    print("its folder now:", *sorted(f.relative_to(folder) for f in folder.rglob("*")))
    return not well or bool(set(gone) - {"identity"})


if __name__ == "__main__":
    conclude(main)
