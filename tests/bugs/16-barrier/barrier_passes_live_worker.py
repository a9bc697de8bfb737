"""A barrier waits for every worker that has named it, unless that one closes, dies or leaves it.
When a slower worker's machine is cut off for 3 s, the others can pass the barrier without it,
though the job never declares it dead and it goes on training. It depends on timing, so the script
cuts the link up to 12 times. With --control there is no cut.
"""

import os
import sys
import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude

SLOW = """
import os, time, paceline
with paceline.connect("workers", "slow") as me:
    table = me.dense("t", 1)
    me.barrier("epoch", 0)
    open("slow.ready", "w").close()
    for step in me.steps():  # It never comes to barrier 1.
        step.push({table: [1]})
        time.sleep(0.01)
"""
FAST = """
import time, paceline
with paceline.connect("workers", "fast") as me:
    me.barrier("epoch", 0)
    open("fast.ready", "w").close()
    me.barrier("epoch", 1)
    print(time.monotonic(), file=open("fast.passed", "w"))
"""


def main(control):
    r = Rig(servers=3, machines=2, disk="600m")
    slow = r.spawn("m0", "slow", sys.executable, "-c", SLOW)
    assert r.until(lambda: os.path.exists("slow.ready"), 40)
    time.sleep(0.5)
    fast = r.spawn("m1", "fast", sys.executable, "-c", FAST)
    assert r.until(lambda: os.path.exists("fast.ready"), 40)
    time.sleep(1)
    for cuts in range(1, 13):  # noqa: B007  It is printed below.
        if not control:
            r.cut(["m0"], r.servers)
        time.sleep(3)
        healing = time.monotonic()
        r.heal()
        if r.until(lambda: fast.poll() is not None, 3):
            break
    events = r.cli("events")
    events = [
        e["text"]
        for e in (events if isinstance(events, list) else events["events"])
        if e["kind"] in ("death", "coordinator")
    ]
    assert (slow.poll(), fast.poll()) in ((None, None), (None, 0)), (
        Path("fast.log").read_text() + Path("slow.log").read_text()
    )
    assert not any("declared dead" in text for text in events), (
        "the slow worker died, so it need not be waited for"
    )
    if fast.poll() is None:
        print("expected and seen: the fast worker still waits at the barrier")
        return 0
    state = [each["state"] for each in r.status()["workers"] if each["name"] == "slow"]
    print(
        f"expected: the fast worker still waits; seen: it passed at cut {cuts}, "
        f"{float(Path('fast.passed').read_text()) - healing:+.2f} s "
        f"from the heal; the slow worker is {state} and never died; events: {events}"
    )
    return 1


if __name__ == "__main__":
    conclude(main, CONTROL)
