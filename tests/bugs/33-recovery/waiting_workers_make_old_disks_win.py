"""Every disk comes back old, under workers that have seen more. Nothing is saved and no command is
given. Three minutes later the operator puts a newer disk back, as the runbook says. The job sets
that disk aside and keeps the old state: 300 of 310 acknowledged steps are lost, and nobody is
asked. The waiting workers have by then caused over 64 changes of coordinator, with no fault of any
server.

With --control the workers are killed in the outage, and after the same wait the newer disk is kept.

Kind: lost data
Needs: rare (every disk is put back, as from the machines' snapshots, while the workers live on)
Promise: C25 ("One good disk is therefore enough, however late it returns"), C29 (the only history
  that saved anything is kept); promises#lost-and-old-disks; runbook ("Put the newer disks back")
Cause: src/core/protocol/ledger/lineage.cc, PartingOf, answers 1 when the 64 terms do not reach back
  to the parting, so Replica::JoinsEraOf takes the idle history for a changed one. The terms are
  used up, one every two seconds, since ClientRoster::OnBeat ignores a worker that has seen more,
  and the standbys then take over in turn (see worker_is_not_told_of_lost_steps.py).
"""

import time
from pathlib import Path

from counting import look
from rig import Rig, sh
from verdict import CONTROL, conclude, need

WORKER = """
import os, sys, time, numpy as np, paceline
name = sys.argv[1]
me = paceline.connect("workers", name=name)
table = me.dense("t", size=1000)
for stage, steps in ("early", 5), ("later", 150), ("outage", 1):
    while not os.path.exists(stage):
        time.sleep(0.02)
    for _ in range(steps):
        me.begin().push({table: np.ones(1000)}).wait()
    open(stage + name, "w").close()
"""


def main():
    r = Rig(servers=3, machines=1, disk="600m", init="--shards 2 --mode async")
    workers = ["w0", "w1"]

    def train(stage):
        Path(stage).touch()
        need(r.until(lambda: all(Path(stage + w).exists() for w in workers), 60), stage)
        time.sleep(1)

    for w in workers:
        r.worker("m0", w, code=WORKER)
    train("early")
    r.signal("STOP", *r.host_of)  # A snapshot of each machine's disk.
    sh("mkdir backup && cp -a --sparse=always disk-s? backup/")
    r.signal("CONT", *r.host_of)
    train("later")
    need(look() == [310], "every step is acknowledged")
    r.off(*r.servers)
    Path("outage").touch()
    if CONTROL:
        r.signal("KILL", *workers)
    sh("cp -a --sparse=always disk-s0 newer")
    for h in r.servers:
        sh(f"rm -rf disk-{h}/* && cp -a backup/disk-{h}/* disk-{h}/")
    for h in r.servers:
        r.again(h)
    need(r.until(r.well, 60), "a start from old disks")
    r.until(lambda: all(r.procs[w].poll() == 1 for w in workers), 165)
    print("on the old disks the job holds", look(), "at version", r.status()["version"])
    r.off("s0")
    sh("rm -rf disk-s0/* && cp -a newer/* disk-s0/")
    r.again("s0")
    r.until(lambda: list(Path().glob("disk-*/*/set-aside*")) and r.well(), 30)
    seen = look()
    need(seen, "the job answers")
    print("with the newer disk back: expected [310.0], seen", seen)
    print("set aside:", *Path().glob("disk-*/*/set-aside*"))
    return seen[0] < 310


if __name__ == "__main__":
    conclude(main)
