"""A follower has served steps that the job then loses. Its `wait()` never returns and never raises
`the job has lost steps`, though its session was refused for good. With a timeout it raises
`Unavailable`, which invites another try, and says "no coordinator is active or reachable" of a
healthy job. With --control the disks stay as they are.

Kind: hang
Needs: ordinary fault (a start from old disks, or a go-on that loses steps, under a follower)
Promise: C30 (a client that saw abandoned steps gets `the job has lost steps`)
Cause: src/client/serving/follower.cc, State::Wait, throws `refusal_` only while it has no model.
"""

import sys
from pathlib import Path

from counting import push
from rig import Rig, sh
from verdict import CONTROL, conclude, need

FOLLOWER = """
import os, time, paceline
follower = paceline.follow("workers")
print("following")
while not os.path.exists("go"):
    time.sleep(0.02)
try:
    follower.wait()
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
    power_cut("true" if CONTROL else "rm -rf disk-s?/* && cp -a backup/* .")
    need(CONTROL or says("the job has lost steps"), "the follower's thread is refused")
    Path("go").touch()
    ended = says("wait ended", 30)
    print("wait() should return or raise. The follower's log:", Path("f.log").read_text())
    return not ended


if __name__ == "__main__":
    conclude(main)
