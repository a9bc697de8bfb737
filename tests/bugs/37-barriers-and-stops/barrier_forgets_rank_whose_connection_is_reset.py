"""A barrier opens without a rank that is due to rejoin, as soon as that rank's connection is reset.

The slow rank's last step takes 3 s, so it is declared dead. It pushes, leaves its loop, and
validates. The barrier rightly waits for it, also past idle_timeout. Its connections are then reset
for a second, as by a firewall that reloads. The barrier opens at once, though the rank is back a
moment later and has not come to it. With --control the same packets are dropped for that second,
and not answered by a reset.

Kind: wrong answer
Needs: rare (a rank between a death or a rollback and its next step, and a reset connection)
Promise: L55 and L56, docs/python.md: a killed or silent worker is given up only "after
  idle_timeout".
Cause: src/core/protocol/coordinator/client_roster.cc, OnDisconnect erases a client that is no
  member if it hung up while it was heard. Its barriers go with it, and the next Companies::Review
  opens them.
"""

import os
import sys
import time

from rig import Rig, sh
from verdict import CONTROL, conclude, need

HEAD = """
import os, time, paceline
def say(name): open(name, "w").close()
"""
SLOW = """
with paceline.connect("workers", "slow") as me:
    me.barrier("epoch", 0)
    for count, step in enumerate(me.steps()):
        time.sleep(3 if count == 30 else 0.02)
        step.push()
        if count == 30: break
    with me.paused():
        say("slow.validates"); time.sleep(100)
"""
FAST = """
with paceline.connect("workers", "fast") as me:
    me.barrier("epoch", 0)
    for step in me.steps():
        time.sleep(0.02)
        step.push()
        if os.path.exists("slow.validates"): break
    me.barrier("epoch", 1)
    say("fast.passed"); time.sleep(100)
"""


def main():
    r = Rig(servers=3, machines=2, disk="600m")
    r.cli("set", "min_workers=2")
    slow = r.spawn("m0", "slow", sys.executable, "-c", HEAD + SLOW)
    r.spawn("m1", "fast", sys.executable, "-c", HEAD + FAST)
    need(r.until(lambda: os.path.exists("slow.validates"), 40), "the slow rank validates")
    need(not r.until(lambda: os.path.exists("fast.passed"), 12), "the barrier waits for it")
    print({each["name"]: each["state"] for each in r.status()["workers"]})
    action = "drop" if CONTROL else "reject with tcp reset"
    sh(f"ip netns exec m0 nft 'add rule ip f in ip protocol tcp {action}'")
    time.sleep(1)
    r.heal()
    passed = r.until(lambda: os.path.exists("fast.passed"), 3)
    need(slow.poll() is None, "the slow rank runs")
    print(f"the fast rank {'passed' if passed else 'waits at'} barrier 1; the slow one is at 0")
    return passed


if __name__ == "__main__":
    conclude(main)
