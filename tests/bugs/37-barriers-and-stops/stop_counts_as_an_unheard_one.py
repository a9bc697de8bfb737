"""A cut-off worker's stop must not count as an earlier one that it has not heard of.

The trainer ends a first phase with a named stop and clears it, while a monitor's link is down. The
monitor then makes one of another name. That returns once the link is back, before the trainer has
saved a step of its second phase, and the trainer is not stopped. With --control the link stays up.

Kind: wrong answer
Promise: docs/python.md: stop_job() "ends the loop of every connected worker".
"""

import sys
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, wait_until

COMMON = """
import os, sys, time, paceline
from pathlib import Path
def wait(name):
    while not os.path.exists(name): time.sleep(0.02)
"""
TRAINER = """
me = paceline.connect("workers", "trainer")
wait("cut")
me.stop_job("first phase")
me.clear_stop()
Path("cleared").touch()
wait("returned")
me.tables()
Path("stopped" if me.stopped else "goes on").touch()
"""
MONITOR = """
me = paceline.connect("workers", "monitor")
with me.paused():
    Path("connected").touch()
    wait("cleared")
    if "--hear" in sys.argv: me.tables()
    Path("asking").touch()
    me.stop_job("second phase")
    Path("returned").touch()
    time.sleep(60)
"""


def main():
    rig = Rig(3, 2, init="--shards 1")
    rig.spawn("m0", "trainer", sys.executable, "-c", COMMON + TRAINER)
    rig.spawn("m1", "monitor", sys.executable, "-c", COMMON + MONITOR, *["--hear"] * CONTROL)
    wait_until(Path("connected").exists, "the monitor connects")
    if not CONTROL:
        rig.cut(["m1"], rig.servers)
    Path("cut").touch()
    wait_until(Path("asking").exists, "the monitor asks")
    rig.until(lambda: False, 0.3)
    rig.heal()
    wait_until(lambda: Path("stopped").exists() or Path("goes on").exists(), "the trainer looks")
    return Path("goes on").exists()


conclude(main)
