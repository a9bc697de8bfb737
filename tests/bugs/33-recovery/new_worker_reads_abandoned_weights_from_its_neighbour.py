"""After `go-on` has given steps up, a newly started worker reads the abandoned weights, and trains
on them.

Two workers of one machine form a host group by default. The job loses its latest steps to `go-on`.
One worker is restarted, as the manual asks, while the other, the group's aggregator, still runs.
The new process's first plain read gives the abandoned history's table, with 200 steps that the job
does not hold. Nothing is raised. With --control the aggregator is ended first.

Kind: wrong answer
Needs: ordinary fault (a go-on that loses steps, or a start from old disks; one old worker lives on,
  and the machine's workers had joined or rejoined during the lost steps)
Promise: C30 (abandoned steps are never mixed in), C5, T36 (every promise holds in a host group)
Cause: src/core/protocol/client/neighbours/read_aggregator.cc, TryJoin, serves a finished fetch if
  its version is at least the asker's and it lists the asker's member number. The new history uses
  both numbers again. Nothing between neighbours names a history, and Session goes on serving them
  even once SeenHistory has refused the job.
"""

import sys
import time
from pathlib import Path

from counting import client, look
from rig import Rig, sh
from verdict import CONTROL, conclude, need

CONNECT = """
import os, sys, time, numpy as np, paceline
me = paceline.connect("workers", name="{}")
table = me.dense("t", size=50_000)
"""
OLD = """
print("joined")
while not os.path.exists("train"):
    time.sleep(0.05)
for step, _ in me.steps(range(100)):
    step.read({table: None})
    step.push({table: np.ones(50_000)})
    time.sleep(0.02)
print("trained")
for step in me.steps():  # It is amid a long step when the power fails.
    while not os.path.exists("rest"):
        seen = step.read({table: None})[table][0]
        print("read", seen)
        time.sleep(0.05)
    print("resting")
    time.sleep(600)
"""
NEW = """
for _ in range(3):
    step = me.begin()
    print(step.read({table: None})[table][0])
    step.push({table: np.ones(50_000)}).wait(60)
"""


def main():
    r = Rig(servers=3, machines=1, disk="600m")

    def await_line(line, *names):
        need(r.until(lambda: all(line in Path(f"{n}.log").read_text() for n in names), 90), line)

    r.cli("set", "stuck_timeout=600", "silent_timeout=30")
    need(client(CONNECT.format("setup") + "me.close()").returncode == 0, "the table")
    r.off("s1")
    for name in "ab":  # The first is the aggregator.
        r.spawn("m0", name, sys.executable, "-uc", CONNECT.format(name) + OLD)
        await_line("joined", name)
    Path("train").touch()
    await_line("read 200", "a", "b")
    time.sleep(1)
    Path("rest").touch()
    await_line("resting", "a", "b")

    r.off("s0", "s2")  # s0 stays away, and s2 returns with a new disk.
    sh("rm -rf disk-s2/*")
    r.again("s1"), r.again("s2")
    need(r.until(lambda: "version" in r.cli("go-on", "--without", r.ip["s0"]), 90), "go-on")
    need(look(60) == [0], "the job has given up all 200 steps")
    for name in "ab" if CONTROL else "b":
        r.procs[name].kill(), r.procs[name].wait()
    new = client(CONNECT.format("b") + NEW)
    need(new.returncode == 0, new.stderr)
    reads = [float(x) for x in new.stdout.split()]
    print(f"the restarted worker should read [0, 1, 2]; it read {reads}. The job holds {look()}")
    return reads != [0, 1, 2]


if __name__ == "__main__":
    conclude(main)
