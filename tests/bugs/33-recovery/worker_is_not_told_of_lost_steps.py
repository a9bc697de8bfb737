"""After `paceline go-on` has given steps up, a worker that saw them does not get `the job has lost
steps`. It waits, saying "no coordinator is active or reachable", until the job has made as many
versions again. Meanwhile it makes the coordinators depose each other every two seconds. All of a
fleet's workers have seen those steps, so nobody trains, nobody ends, and no launcher restarts them.

With --control a new worker first takes the job past the old version. The error then comes at once.

Kind: hang
Needs: ordinary fault (any go-on that loses steps, or any start from old disks, under live workers)
Promise: C30 and C27 (promises#lost-and-old-disks: "A worker or observer that has seen such a
  version gets the error `the job has lost steps`"); go-on's own message; C9 (a wait names its
  cause)
Cause: src/core/protocol/coordinator/client_roster.cc, ClientRoster::OnBeat, ignores a beat whose
  seen_version is above the ledger's, so no view is sent, and only a view can make
  SeenHistory::Admit refuse. The standbys count that worker as a stray, and take over in turn
  (record_keeper.cc, RecordKeeper::BetterPlaced).
"""

import time
from pathlib import Path

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need

WORKER = """
import time, numpy as np, paceline
me = paceline.connect("workers", name="w")
table = me.dense("t", size=1000)
for step in me.steps():
    step.push({table: np.ones(1000)}).wait()
    time.sleep(0.02)
"""


def main():
    r = Rig(servers=3, machines=1, disk="600m")
    r.worker("m0", "w", code=WORKER)
    need(r.until(lambda: r.status()["version"] > 20, 30), "first steps")
    r.off("s1")
    parted = r.status()["version"]
    need(r.until(lambda: r.status()["version"] > parted + 150, 60), "steps that s1 lacks")
    r.off("s0", "s2")  # s0 stays away, and s2 returns with a new disk.
    sh("rm -rf disk-s2/*")
    r.again("s1"), r.again("s2")
    time.sleep(3)
    answer = r.cli("go-on", "--without", r.ip["s0"])
    need("version" in answer and look(), str(answer))
    print("go-on:", answer["may_be_lost"])
    need(not CONTROL or push(400), "new steps")
    told = r.until(lambda: "the job has lost steps" in Path("w.log").read_text(), 40)
    events = [e for e in r.cli("events")["events"] if e["version"] > answer["version"]]
    print("expected: the worker is told that the job has lost steps. Its last line:")
    print("  ", Path("w.log").read_text().splitlines()[-1:])
    print("changes of coordinator since go-on:", sum(e["kind"] == "coordinator" for e in events))
    return not told


if __name__ == "__main__":
    conclude(main)
