"""A `stop_job()` that was decided on abandoned weights ends the loop of a worker that started
afterwards.

The power fails while a worker validates, so its stop_job() waits. Every disk is put back from a
backup. A new worker begins a loop of 60 batches. When the job reaches the old worker's version
number, the old command runs, and the loop ends early with no error. With --control the old worker
is killed first.

Kind: wrong answer
Needs: rare (a start from old disks, under a client with a pending command)
Promise: C30 (what was abandoned is never mixed in); docs/python.md, stop_job: "Workers that connect
  later train as usual"
Cause: src/core/protocol/coordinator/client_roster.cc. OnBeat and MayBeLate compare only version
  numbers, so a beat of another history is taken whole while the ledger is at its seen_version. Only
  the client compares histories, in the answer.
"""

import sys
from pathlib import Path

from counting import client, look
from rig import Rig, sh
from verdict import CONTROL, conclude, need

TRAIN = """
import os, time, numpy as np, paceline
me = paceline.connect("workers")
table = me.dense("t", size=100)
for step, _ in me.steps(range({})):
    time.sleep(0.4)
    step.push({{table: np.ones(100)}})
"""
STOP = """
with me.paused():
    time.sleep(2)  # It is parked.
    print("validating")
    while not os.path.exists("off"):
        time.sleep(0.05)
    me.stop_job()
"""


def main():
    r = Rig(servers=3, machines=2, disk="600m")

    def power_on():
        for host in r.servers:
            r.again(host)
        need(r.until(r.well, 90), "the job starts")

    r.off(*r.servers)
    sh("mkdir backup && cp -a disk-s? backup")
    power_on()
    client("paceline.connect('workers').close()")  # So the two get different member numbers.
    old = r.spawn("m1", "old", sys.executable, "-uc", TRAIN.format(20) + STOP)
    need(r.until(lambda: "validating" in Path("old.log").read_text(), 90), "the first run")
    r.off(*r.servers)
    Path("off").touch()
    if CONTROL:
        old.kill()
    sh("rm -rf disk-s?/* && cp -a backup/* .")
    power_on()
    new = client(TRAIN.format(60) + "me.close()")
    need(new.returncode == 0, new.stderr)
    held = look(60)
    print(f"the new loop ended well, so 60 batches should be trained. The job holds {held}")
    return held != [60]


if __name__ == "__main__":
    conclude(main)
