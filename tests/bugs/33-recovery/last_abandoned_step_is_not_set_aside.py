"""`go-on` gives up a machine that alone holds one acknowledged step. The machine returns. It does
not set that step aside, but discards it, and its log does not say that the job has lost anything.
With --old-disks no `go-on` is given: the job starts from old disks and saves nothing, and the good
disk that then returns should be the one kept. Its step is discarded too.

With --control the machine holds three such steps, and they are set aside, or kept.

Kind: lost data
Needs: rare (the returning disk is ahead by one round; in lockstep that is a whole clock of the
  fleet)
Promise: C30 ("Nothing that a job has gone on without is overwritten"), C25, C29, O58;
  promises#lost-and-old-disks
Cause: src/core/protocol/replica/replica.cc, Replica::JoinsEraOf, compares only its applied ledger
  with the job's. After a crash the last round is logged but not applied, as its commit is noted
  only with the next one, so it is taken for a round that was never acknowledged. (From reading.)
"""

# Variants: --old-disks

import sys
import time
from pathlib import Path

from counting import look
from rig import Rig, sh
from verdict import CONTROL, conclude, need

STEPS = 3 if CONTROL else 1
OLD = "--old-disks" in sys.argv
WORKER = f"""
import os, time, numpy as np, paceline
me = paceline.connect("workers", name="w")
table = me.dense("t", size=1000)
for stage, steps in ("early", 10), ("later", {STEPS}):
    while not os.path.exists(stage):
        time.sleep(0.02)
    for _ in range(steps):
        me.begin().push({{table: np.ones(1000)}}).wait()
    open(stage + ".saved", "w").close()
time.sleep(100)
"""


def main():
    r = Rig(servers=3, machines=1, disk="600m")

    def train(stage):
        Path(stage).touch()
        need(r.until(Path(stage + ".saved").exists, 30), stage)
        time.sleep(1)

    r.worker("m0", "w", code=WORKER)
    train("early")
    r.signal("STOP", *r.host_of)  # A snapshot of each machine's disk.
    sh("mkdir backup && cp -a --sparse=always disk-s? backup/")
    r.signal("CONT", *r.host_of)
    train("later")
    r.off(*r.servers)
    r.signal("KILL", "w")
    sh("cp -a --sparse=always disk-s0 good")
    for h in r.servers[0 if OLD else 1 :]:
        sh(f"rm -rf disk-{h}/* && cp -a backup/disk-{h}/* disk-{h}/")
        r.again(h)
    time.sleep(3)
    need(r.until(r.well, 30) if OLD else "version" in r.cli("go-on", "--without", r.ip["s0"]), "on")
    need(look() == [10], "the job has gone on from less")
    r.off("s0")
    sh("rm -rf disk-s0/* && cp -a good/* disk-s0/")
    r.again("s0")
    time.sleep(5)
    need(r.until(r.well, 30), "s0 is back")
    seen, aside = look(), list(Path().glob("disk-s0/shard*/set-aside*"))
    print(f"{10 + STEPS} steps were acknowledged. The job holds {seen}. Set aside on s0:", *aside)
    print("s0's log tells of it:", "gone on without" in Path("s0.log").read_text())
    return seen != [10 + STEPS] and (OLD or not aside)


if __name__ == "__main__":
    conclude(main)
