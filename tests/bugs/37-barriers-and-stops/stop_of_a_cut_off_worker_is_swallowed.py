"""A worker's stop_job() returns, and stops nobody, if it had not heard of an earlier stop.

The trainer ends a first phase with stop_job(), clears it and trains a second. A monitor's link is
down meanwhile. Only then does the monitor call stop_job(), which returns once the link is back. The
trainer trains on for ever. With --repeat the call times out, and is repeated. With --control
the link stays up.

Kind: wrong answer
Promise: docs/python.md: stop_job() "ends the loop of every connected worker".
"""

# Variants: --repeat

import sys
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, need, wait_until

COMMON = """
import os, sys, time, paceline
def wait(name):
    while not os.path.exists(name): time.sleep(0.02)
def say(name, text=""):
    with open(name + ".tmp", "w") as f: f.write(text)
    os.rename(f.name, name)
"""
TRAINER = """
me = paceline.connect("workers", "trainer")
table = me.dense("w", 1)
wait("first phase over")
me.stop_job("first phase")
me.clear_stop()
for step in me.steps():
    step.push({table: [1]}).wait()
    say("second phase")
    time.sleep(0.02)
say("stopped")
"""
MONITOR = """
me = paceline.connect("workers", "monitor")
with me.paused():
    say("connected")
    wait("second phase")
    time.sleep(0.5)
    if "--repeat" in sys.argv:
        try: me.stop_job(timeout=0.2)
        except paceline.Unavailable: pass
    say("asking")
    try: me.stop_job(); say("answer", "returned")
    except paceline.InvalidArgument: say("answer", "refused")
    time.sleep(60)
"""


def main():
    rig = Rig(3, 2, init="--shards 1")
    rig.spawn("m0", "trainer", sys.executable, "-c", COMMON + TRAINER)
    rig.spawn("m1", "monitor", sys.executable, "-c", COMMON + MONITOR, *sys.argv[1:])
    wait_until(lambda: Path("connected").exists() and rig.cli("table", "list"), "both connect")
    if not CONTROL:
        rig.cut(["m1"], rig.servers)
    Path("first phase over").touch()
    wait_until(Path("asking").exists, "the monitor asks")
    rig.until(lambda: False, 0.3)
    rig.heal()
    wait_until(Path("answer").exists, "stop_job() ends")
    before = rig.status()["version"]
    stopped = rig.until(Path("stopped").exists, 8)
    answer, commits = Path("answer").read_text(), rig.status()["version"] - before
    print(f"stop_job() {answer}; the trainer's loop ended: {stopped}; commits since: {commits}")
    need(stopped or commits > 20, "the trainer runs")
    return not stopped


conclude(main)
