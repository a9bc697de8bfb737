"""barrier(name, 0) returns before the job has heard of it, so the others can pass that barrier
without the rank.

The slow rank's machine is cut off for 3 s, far less than idle_timeout. Its barrier("epoch", 0)
returns at once. Only after that does the fast rank call barrier("epoch", 1), which opens, though
the slow rank is live throughout and never comes to 1. With --control the cut begins half a second
after barrier("epoch", 0).

Kind: wrong answer
Needs: ordinary fault
Promise: docs/python.md, worker.barrier: "Waits until every connected worker that has named this
  barrier has come to that number. So each first calls it with 0."
Cause: src/core/protocol/client/company.h. `reached_by_all` starts at 0, so AllHaveReached is true
  for number 0 with no answer from a coordinator, and Worker::barrier (src/client/loop.cc) returns.
  Companies::Review knows only the rank's last beat, which names no barrier.
"""

import os
import sys
import time

from rig import Rig
from verdict import CONTROL, conclude, need

HEAD = """
import os, time, paceline
def after(name):
    while not os.path.exists(name): time.sleep(0.01)
def say(name): open(name, "w").close()
"""
SLOW = """
with paceline.connect("workers", "slow") as me:
    say("slow.connected"); after("slow.go")
    me.barrier("epoch", 0)
    say("slow.named"); time.sleep(100)  # It never comes to barrier 1.
"""
FAST = """
with paceline.connect("workers", "fast") as me:
    me.barrier("epoch", 0)
    say("fast.connected"); after("slow.named"); after("fast.go")
    me.barrier("epoch", 1)
    say("fast.passed"); time.sleep(100)
"""


def main():
    r = Rig(servers=3, machines=2, disk="600m")
    r.spawn("m0", "slow", sys.executable, "-c", HEAD + SLOW)
    r.spawn("m1", "fast", sys.executable, "-c", HEAD + FAST)

    def exist(*names):
        return all(map(os.path.exists, names))

    need(r.until(lambda: exist("slow.connected", "fast.connected"), 40), "both connect")
    if CONTROL:
        open("slow.go", "w").close()
        need(r.until(lambda: exist("slow.named"), 10), "the barrier is named")
        time.sleep(0.5)
    r.cut(["m0"], r.servers)
    for name in ("slow.go", "fast.go"):
        open(name, "w").close()
    time.sleep(3)
    r.heal()
    need(r.until(lambda: exist("slow.named"), 20), "the barrier is named")
    passed = r.until(lambda: exist("fast.passed"), 3)
    events = r.cli("events")
    events = events if isinstance(events, list) else events["events"]
    need(not any(event["kind"] == "death" for event in events), "nobody is declared dead")
    states = {each["name"]: each["state"] for each in r.status()["workers"]}
    print(
        f"the fast rank {'passed' if passed else 'waits at'} barrier 1; the slow one is at 0; "
        f"{states}"
    )
    return passed


if __name__ == "__main__":
    conclude(main)
