"""An evaluator that never trains ends a phase together with a trainer, and its link is down for
half a second. Both give the stop one name, so its late call is neither refused nor a second stop.
With --clear it calls clear_stop() first. With --control the link stays up.

Kind: needless error
Promise: docs/python.md: a call counts as an earlier stop of its name that has reached the caller.
"""

# Variants: --clear

import sys
import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, wait_until

COMMON = """
import os, sys, time, paceline
from pathlib import Path
def wait(name):
    while not os.path.exists(name): time.sleep(0.01)
"""
TRAINER = """
me = paceline.connect("workers", "trainer")
table = me.dense("w", 1)
Path("trainer up").touch()
wait("end")
me.stop_job("first phase")
me.clear_stop()
for step in me.steps():
    step.push({table: [1]}).wait()
    Path("second phase").touch()
    time.sleep(0.02)
"""
EVALUATOR = """
me = paceline.connect("workers", "evaluator")
with me.paused():
    Path("evaluator up").touch()
    wait("end")
    try:
        if "--clear" in sys.argv: me.clear_stop()
        if not me.stopped: me.stop_job("first phase")
    except paceline.InvalidArgument: Path("refused").touch()
    Path("done").touch()
"""


def main():
    rig = Rig(3, 2, init="--shards 1")
    rig.spawn("m0", "trainer", sys.executable, "-c", COMMON + TRAINER)
    rig.spawn("m1", "evaluator", sys.executable, "-c", COMMON + EVALUATOR, *sys.argv[1:])
    wait_until(lambda: Path("trainer up").exists() and Path("evaluator up").exists(), "both join")
    if not CONTROL:
        rig.cut(["m1"], rig.servers)
    Path("end").touch()
    if not CONTROL:
        wait_until(Path("second phase").exists, "the trainer goes on")
        time.sleep(0.5)
        rig.heal()
    wait_until(Path("done").exists, "stop_job() ends")
    return (
        Path("refused").exists() or str(rig.cli("events")).count("stopped the workers' loops") != 1
    )


conclude(main)
