"""A host group's sum from an abandoned history is applied in place of new, acknowledged steps.

Every disk is put back from a backup, under two workers that have each just pushed 1000. Two new
workers start on another machine, and push 1 in each step. The old ones are killed a little later,
but their sum has been staged by then. When the new workers reach its clock, the shards apply the
old sum, and discard the new one, whose tickets say "saved". Nothing is raised. With --control the
old workers are killed before the servers return.

Kind: lost data
Needs: ordinary fault (a start from old disks, or a go-on that loses steps, under live workers that
  joined or rejoined during the lost steps; default host groups)
Promise: C1 (P1), C30 (abandoned steps are never mixed in), C6 (on every shard or none), T36
Cause: a sum's key is (member, clock, attempt), all of which the new history uses again. In
  src/core/protocol/replica/, RequestDispatcher::TryStage only waits until the ledger has reached
  the sender's seen_version, of whatever history, and StagingArea::Check skips the session's check
  for a sum. Vouch then answers STAGED to the real sum, without taking its bytes. Stager goes on
  after a refusal.
"""

import sys
import time
from pathlib import Path

from counting import look
from rig import Rig, sh
from verdict import CONTROL, conclude, need

WORKER = """
import os, sys, time, numpy as np, paceline
name, fleet, last = sys.argv[1:]
with paceline.connect("workers", name=name) as me:
    table = me.dense("t", size=50_000)
    for step in me.steps():
        if step.clock == 5:
            print("computing")
            while not os.path.exists(fleet):
                time.sleep(0.01)
        time.sleep(0.05 * name.endswith("b"))  # The first step names the sum.
        ticket = step.push({table: np.full(50_000, float(last) if step.clock == 5 else 1)})
        print("pushed", step.clock)
        if step.clock == 5 and fleet == "old":
            time.sleep(600)  # It makes no call, so no error can end it.
        ticket.wait()
        if step.clock == 5:
            break
"""


def main():
    r = Rig(servers=3, machines=2, init="--shards 3", disk="600m")

    def await_line(line, *names):
        need(r.until(lambda: all(line in Path(f"{n}.log").read_text() for n in names), 90), line)

    def start(machine, fleet, last):
        for name in (fleet + "a", fleet + "b"):
            r.spawn(machine, name, sys.executable, "-uc", WORKER, name, fleet, last)
            need(r.until(lambda n=name: n in str(r.status().get("workers")), 60), "a join")
        await_line("computing", fleet + "a", fleet + "b")

    def power_on():
        for host in r.servers:
            r.again(host)
        need(r.until(r.well, 90), "the job starts")

    r.cli("mode", "lockstep")
    r.cli("set", "min_workers=2", "stuck_timeout=600", "silent_timeout=30")
    r.off(*r.servers)
    sh("mkdir backup && cp -a disk-s? backup")
    power_on()
    start("m0", "old", 1000)
    seen = r.status()["version"]
    r.off(*r.servers)
    Path("old").touch()
    await_line("pushed 5", "olda", "oldb")
    if CONTROL:
        r.signal("KILL", "olda", "oldb")
    sh("rm -rf disk-s?/* && cp -a backup/* .")
    power_on()

    start("m1", "new", 1)
    while r.status().get("version", 0) <= seen:  # Any rounds will do.
        r.cli("set", "stuck_timeout=600")
    time.sleep(8)  # The old aggregator probes every few seconds.
    r.signal("KILL", "olda", "oldb")
    Path("new").touch()
    need(all(r.procs[n].wait(90) == 0 for n in ("newa", "newb")), "12 acknowledged steps")
    held = look(60)
    print(f"12 steps of 1 were acknowledged, so every value should be 12. They are {held}")
    return held != [12]


if __name__ == "__main__":
    conclude(main)
