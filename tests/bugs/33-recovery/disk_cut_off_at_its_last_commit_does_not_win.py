"""The power fails just as a step is acknowledged. The job starts from disks that are one step
older, and saves nothing. The good disk that then returns should be the one kept. It was set aside
instead, and the job went on without that step.

With --control the power fails once the replicas have been idle for a while, and the disk is kept.
With --in-part only one shard of the good disk returns at first, so the job must wait for the rest.
With --give-up the rest never comes, and the operator chooses the history without the step.

Kind: lost data (the step stays in the folder that is set aside)
Needs: rare (every disk is old, and the good one is ahead by one round and lost its power within
  100 ms of that commit)
Promise: promises#lost-and-old-disks
Cause: the log holds the round but not its commit, and Replica::JoinsEraOf objected to the job's
  history only for steps that it knew to be committed. See journal/giving-up.md.
"""

# Variants: --in-part --give-up

import re
import sys
import time
from pathlib import Path

from counting import look
from rig import Rig, sh
from verdict import CONTROL, conclude, need, wait_until

WORKER = f"""
import os, signal, time, numpy as np, paceline
me = paceline.connect("workers", name="w")
table = me.dense("t", size=1000)
for _ in range(10):
    me.begin().push({{table: np.ones(1000)}}).wait()
open("early.saved", "w").close()
while not os.path.exists("nodes"):
    time.sleep(0.02)
nodes = [int(pid) for pid in open("nodes")]
me.begin().push({{table: np.ones(1000)}}).wait()
time.sleep({3 if CONTROL else 0})
for pid in nodes:
    os.kill(pid, signal.SIGSTOP)
open("later.saved", "w").close()
time.sleep(600)
"""


def idle_history(r):
    waits = r.status().get("waiting_for") or ""
    found = re.search(r"a replica of shard .*history (\d+) \([^)]*shard0-b", waits)
    return found and found[1]


def main():
    r = Rig(servers=3, machines=1, disk="600m")
    r.worker("m0", "w", code=WORKER)
    wait_until(Path("early.saved").exists, "the early steps")
    wait_until(r.level, "every replica has them")
    r.signal("STOP", *r.host_of)  # A snapshot of each machine's disk.
    sh("mkdir backup && cp -a --sparse=always disk-s? backup/")
    # Without the replicas of s2, no step is acknowledged before s0 has logged it.
    r.signal("CONT", *(n for n, h in r.host_of.items() if h != "s2" or not n.startswith("shard")))
    Path("pids").write_text("".join(f"{r.pid(node)}\n" for node in r.host_of))
    Path("pids").rename("nodes")
    wait_until(Path("later.saved").exists, "the last step")
    r.off(*r.servers)
    r.signal("KILL", "w")
    sh("cp -a --sparse=always disk-s0 good")
    for h in r.servers:
        sh(f"rm -rf disk-{h}/* && cp -a backup/disk-{h}/* disk-{h}/")
        r.again(h)
    wait_until(r.well, "the job runs on its old disks")
    need(look(60) == [10], "the job has gone on from less")
    if {"--in-part", "--give-up"} & set(sys.argv):
        first, *others = sorted(folder.name for folder in Path("good").glob("shard*"))
        need(others, "a second shard")
        r.off("s0")
        sh(f"rm -rf disk-s0/{first} && cp -a good/{first} disk-s0/")
        r.again("s0")
        wait_until(lambda: idle_history(r), "the job names the shard that lacks the step")
    if "--give-up" in sys.argv:
        r.cli("go-on", "--history", idle_history(r))
        wait_until(r.well, "the job goes on")
        return look(60) != [10] or not list(Path().glob(f"disk-s0/{first}/set-aside*"))
    r.off("s0")
    sh("rm -rf disk-s0/* && cp -a good/* disk-s0/")
    r.again("s0")
    time.sleep(5)
    wait_until(r.well, "s0 is back")
    seen, aside = look(60), list(Path().glob("disk-s0/shard*/set-aside*"))
    print(f"11 steps were acknowledged. The job holds {seen}. Set aside on s0:", *aside)
    return seen != [11]


if __name__ == "__main__":
    conclude(main)
