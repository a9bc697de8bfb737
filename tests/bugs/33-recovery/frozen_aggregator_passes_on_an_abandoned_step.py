"""A frozen aggregator passes a step of an abandoned history off as one of the job's.

It is frozen before the disks are copied, so all that it has seen stays true. Its neighbour rejoins
after the copy, offers it a push of 1000, and is frozen too. The job starts from the copies, and a
new worker gets that neighbour's member number. Then the aggregator wakes, and stages the offer
under the key of the new worker's first sum. With --control it never wakes.

Promise: P1, and promises#lost-and-old-disks (abandoned steps are never mixed in)
"""

import sys
import time
from pathlib import Path

from counting import look
from rig import Rig, sh
from verdict import CONTROL, conclude, need, wait_until

WORKER = """
import os, signal, sys, time, numpy as np, paceline
name, value = sys.argv[1:]
def await_file(path):
    while not os.path.exists(path):
        time.sleep(0.01)
with paceline.connect("workers", name=name) as me:
    table = me.dense("t", size=50_000)
    print("joined")
    if name.startswith("old"):  # The first to push is the aggregator.
        await_file(name + ".meet")
        ticket = me.begin().push({table: np.zeros(50_000)})
        print("met")
        ticket.wait()
        print("saved")
    await_file(name + ".begin")
    me.tables()  # It hears of an eviction.
    step = me.begin()
    print("began", step.clock)
    await_file(name[:3] + ".push")
    time.sleep(0.05 * (name == "newb"))  # The first step names the sum.
    ticket = step.push({table: np.full(50_000, float(value))})
    print("pushed")
    if name == "oldb":  # Before it withdraws its offer.
        time.sleep(0.02)
        os.kill(os.getpid(), signal.SIGSTOP)
    ticket.wait()
"""


def main():
    r = Rig(servers=3, machines=2, init="--shards 3", disk="600m")

    def await_line(line, name):
        wait_until(lambda: line in Path(f"{name}.log").read_text(), f"{name} has {line}")

    def join(machine, name, value):
        r.spawn(machine, name, sys.executable, "-uc", WORKER, name, value)
        await_line("joined", name)

    def begin(name):
        Path(f"{name}.begin").touch()
        await_line("began 1", name)

    r.cli("mode", "lockstep")
    r.cli("set", "stuck_timeout=600", "silent_timeout=60", "idle_timeout=600")
    join("m0", "olda", 0)
    join("m0", "oldb", 1000)
    for name in "olda", "oldb":
        Path(f"{name}.meet").touch()
        await_line("met", name)
    for name in "olda", "oldb":
        await_line("saved", name)
    r.signal("STOP", "olda")
    for name in "olda", "oldb":
        r.cli("evict", name)
    wait_until(r.level, "every replica has the evictions")
    r.signal("STOP", *r.host_of)
    sh("mkdir backup && cp -a --sparse=always disk-s? backup/")
    r.signal("CONT", *r.host_of)
    begin("oldb")
    r.off(*r.servers)
    Path("old.push").touch()
    await_line("pushed", "oldb")
    sh("rm -rf disk-s?/* && cp -a backup/* .")
    for host in r.servers:
        r.again(host)
    wait_until(r.well, "the job starts")

    for name in "newa", "newb":
        join("m1", name, 1)
    for name in "newa", "newb":
        begin(name)
    if not CONTROL:
        r.signal("CONT", "olda")
    time.sleep(8)  # The old aggregator probes every few seconds.
    Path("new.push").touch()
    need(all(r.procs[n].wait(120) == 0 for n in ("newa", "newb")), "two acknowledged steps")
    held = look(60)
    print(f"Two steps of 1 were acknowledged, so every value should be 2. They are {held}")
    return held != [2]


if __name__ == "__main__":
    conclude(main)
