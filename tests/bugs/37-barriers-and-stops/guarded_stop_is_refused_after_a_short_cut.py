"""Two ranks decide together to end a phase. Each calls stop_job("phase") unless it is stopped
already, then clear_stop(), and trains the next phase. One's link is
down for half a second, and its call raises InvalidArgument, which ends the script. It made the call
while `stopped` was false, before the other made its own. With --control the link stays up.
Failovers of the coordinator do the same, in about every run of several.

Kind: needless error
Promise: docs/python.md: all ranks may make a stop of one name.
"""

import sys
import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, wait_until

RANK = """
import os, sys, time, paceline
from pathlib import Path
def wait(name):
    while not os.path.exists(name): time.sleep(0.005)
name = sys.argv[1]
me = paceline.connect("workers", name)
table = me.dense("w", 1)
def train():
    for _, step in zip(range(3), me.steps()): step.push({table: [1]}).wait()
train()
with me.paused():
    Path(name + ".validates").touch()
    wait("decided")
    if name == "b": wait("a.asks"); time.sleep(0.05)
    try:
        if not me.stopped:
            Path(name + ".asks").touch()
            me.stop_job("phase")
    except paceline.InvalidArgument as error:
        print(error); Path("refused").touch()
    me.clear_stop()
train()
Path(name + ".done").touch()
me.close()
"""


def main():
    rig = Rig(3, 2, init="--shards 1")
    for host, name in ("m0", "a"), ("m1", "b"):
        rig.spawn(host, name, sys.executable, "-c", RANK, name)
    wait_until(lambda: all(Path(f"{n}.validates").exists() for n in "ab"), "the first phase ends")
    time.sleep(0.3)
    if not CONTROL:
        rig.cut(["m0"], rig.servers)
    Path("decided").touch()
    time.sleep(0.5)
    rig.heal()
    wait_until(lambda: all(Path(f"{n}.done").exists() for n in "ab"), "both end", 40)
    print(Path("a.log").read_text()[-400:])
    return Path("refused").exists()


conclude(main)
