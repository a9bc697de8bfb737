"""One of three hosts restarts, and a second vanishes as the first one's member of etcd is being
added. If it has been, the job goes on by itself. If not, `status` names the lost machine and
`go-on`, and the job goes on after that. In the control the first is whole by then.

Promise: docs/promises.md (Lost and old disks)
"""

import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, need, wait_until


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1")
    rig.cli("set", "silent_timeout=60", "idle_timeout=60")
    rig.worker("m0", "w", floats=1000)
    wait_until(lambda: rig.acks(["w"]), "first steps")
    rig.off("s0")
    time.sleep(2)
    Path("s0.log").write_text("")
    rig.start("s0")
    due = time.monotonic() + 120
    while "joins etcd" not in Path("s0.log").read_text():
        need(time.monotonic() < due, "the first host's return")
        time.sleep(0.002)
    if CONTROL:
        wait_until(rig.well, "a whole job")
    rig.cut(["s1"], rig.hosts)
    rig.off("s1")
    before = len(rig.acks(["w"]))

    def goes_on():
        return len(rig.acks(["w"])) > before + 3

    def awaits_operator():
        waiting_for = rig.status().get("waiting_for", "")
        return "go-on" in waiting_for and rig.ip["s1"] in waiting_for

    if rig.until(lambda: goes_on() or awaits_operator(), 120) and not (goes_on() or CONTROL):
        print(rig.cli("go-on", "--without", rig.ip["s1"], "--timeout", 120))
    is_saved = rig.until(goes_on, 120)
    print("the job waits for:", rig.status().get("waiting_for"))
    return not is_saved


conclude(main)
