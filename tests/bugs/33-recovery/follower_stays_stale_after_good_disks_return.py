"""A job starts from old disks and saves nothing. The operator puts the newer disks back, as the
runbook says, and the job goes on with every step. A follower that was up meanwhile serves its old
model for ever, and still says that the job has lost steps. In 0.8.0 it caught up. With --control
the job never starts from the old disks.

Kind: broken promise
Needs: rare (a start from old disks that is then undone, under a follower)
Promise: V19 (a follower keeps trying), C25; runbook ("Put the newer disks back if they exist.
  Otherwise restart the worker")
Cause: src/core/protocol/coordinator/outsiders.cc now tells a client at once, while the old history
  may still lose. SeenHistory's refusal is final, and follower.cc keeps its refused Tracker.
"""

import sys
from pathlib import Path

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need

FOLLOWER = """
import os, time, paceline
follower = paceline.follow("workers")
print("following")
while not os.path.exists("go"):
    time.sleep(0.02)
try:
    print("serves", follower.wait(30).read({"t": None})["t"][0])
except paceline.Error as error:
    print(error)
print("wait ended")
"""


def main():
    r = Rig(servers=3, machines=1, disk="600m")

    def says(line, seconds=60):
        return r.until(lambda: line in Path("f.log").read_text(), seconds)

    def power_cut(command):
        r.off(*r.servers)
        sh(command)
        for host in r.servers:
            r.again(host)
        need(r.until(r.well, 90), "the job starts")

    need(push(3), "first steps")
    power_cut("mkdir backup && cp -a disk-s? backup")
    need(push(10), "later steps")
    r.spawn("m0", "f", sys.executable, "-uc", FOLLOWER)
    need(says("following"), "a follower")
    if not CONTROL:
        power_cut("mkdir good && cp -a disk-s? good && rm -rf disk-s?/* && cp -a backup/* .")
        says("the job has lost steps", 10)
    power_cut("true" if CONTROL else "rm -rf disk-s?/* && cp -a good/* .")
    need(push(1) and look() == [14], "the job holds every step")
    Path("go").touch()
    need(says("wait ended"), "the wait's end")
    log = Path("f.log").read_text()
    print("the follower should serve 14.0. Its log:", log)
    return "serves 14.0" not in log


if __name__ == "__main__":
    conclude(main)
