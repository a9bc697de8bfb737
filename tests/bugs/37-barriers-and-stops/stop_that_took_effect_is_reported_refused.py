"""A monitor's stop_job() stops the trainer, but its link fails before the answer. The trainer
clears the stop and saves a step, and the job runs 8,640 more commands, so it forgets the outcome.
When the link is back the call must return, and must not stop the job twice. With --control there
are 160 commands.

Kind: needless error
Promise: docs/python.md: a call counts as an earlier stop of its name that has reached the caller.
"""

import sys
import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, wait_until

C = """
import os,time,paceline,threading
from pathlib import Path
def wait(n):
    while not os.path.exists(n): time.sleep(.01)
"""
M = (
    C
    + """
me=paceline.connect("workers","mon")
with me.paused():
    Path("up").touch(); wait("cut")
    try: me.stop_job("enough", timeout=120); r="returned"
    except Exception as e: r=repr(e)
Path("r").write_text(r)
"""
)
T = (
    C
    + """
me=paceline.connect("workers","t"); t=me.dense("w",1); Path("up2").touch()
for s in me.steps(): s.push({t:[1]}).wait()
me.clear_stop(); Path("stopped").touch()
me.begin().push({t:[1]}).wait()
me.close()
def f(k):
    w=paceline.connect("workers",f"x{k}"); t=w.dense("w",1)
    with w.paused():
        for _ in range(COUNT): w.assign({t:[1]})
ts=[threading.Thread(target=f,args=(k,)) for k in range(16)]
[x.start() for x in ts]; [x.join() for x in ts]; Path("done").touch()
"""
)


def main():
    rig = Rig(3, 2, init="--shards 1")
    rig.spawn("m0", "t", sys.executable, "-c", T.replace("COUNT", "10" if CONTROL else "540"))
    rig.spawn("m1", "m", sys.executable, "-c", M)
    wait_until(lambda: Path("up").exists() and Path("up2").exists(), "up")
    time.sleep(0.5)
    rig.drop(rig.servers, ["m1"])
    Path("cut").touch()
    print(rig.until(Path("stopped").exists, 3))
    rig.cut(["m1"], rig.servers)
    print(rig.until(Path("done").exists, 60), Path("t.log").read_text()[-300:])
    rig.heal()
    wait_until(Path("r").exists, "r", 40)
    time.sleep(0.1)
    print(Path("r").read_text())
    stops = str(rig.cli("events")).count("stopped the workers' loops")
    return Path("r").read_text() != "returned" or stops != 1


conclude(main)
