"""A worker reads steps from the replicas while it hears no coordinator, and the job then loses
those steps. It is never told. The step that it computed from them is saved in the new history, and
its next read goes back. With --control it hears the coordinators, and gets the error.

Kind: wrong answer
Needs: rare (the histories part between the worker's last view and its last read)
Promise: C30 (abandoned steps are never mixed in; a client that saw them gets `the job has lost
  steps`), C27
Cause: src/core/protocol/client/seen_history.cc. Only views move SeenHistory on, and a read's reply
  does not, so FencedHost names a version that both histories share.
"""

import sys
import time
from pathlib import Path

from counting import look
from rig import Rig, sh
from verdict import CONTROL, conclude, need

START = """
import os, sys, time, numpy as np, paceline
def reach(line, file):
    print(line)
    while not os.path.exists(file):
        time.sleep(0.005)
me = paceline.connect("workers", name=sys.argv[1])
table = me.dense("t", size=1000)
me.begin().push({table: np.ones(1000)}).wait()
step = me.begin()
"""
WRITER = """
reach("ready", "cut")
step.push({table: np.full(1000, 1000.0)}).wait()
open("written", "w").close()
time.sleep(600)
"""
READER = """
reach("ready", "written")
while (seen := step.read({table: None})[table]).min() < 1000:
    pass
reach(f"has read {seen[0]}", "back")
step.push({table: seen / 10}).wait(60)
print("saved, and now reads", me.begin().read({table: None})[table][0])
"""


def main():
    r = Rig(servers=3, machines=2, disk="600m")

    def await_line(name, line):
        need(r.until(lambda: line in Path(f"{name}.log").read_text(), 40), line)

    r.cli("mode", "async")
    r.cli("set", "stuck_timeout=600", "silent_timeout=120")
    for machine, name, code in ("m0", "writer", WRITER), ("m1", "reader", READER):
        r.spawn(machine, name, sys.executable, "-uc", START + code, name)
        await_line(name, "ready")
    need(r.until(r.level, 60), "an idle job")
    sh("mkdir backup && cp -a disk-s? backup")
    for node in r.status()["nodes"]:
        if node["role"] == "coordinator" and not CONTROL:
            port = node["address"].split(":")[-1]
            r.drop([r.host_of[node["name"]]], ["m1"], f"tcp sport {port}")
    Path("cut").touch()
    await_line("reader", "has read 1002")
    time.sleep(1)  # Views come several times a second, if they can.
    r.off(*r.servers)
    r.signal("KILL", "writer")
    sh("rm -rf disk-s?/* && cp -a backup/* .")
    for host in r.servers:  # A power cut also empties the kernel's queues of old views.
        sh(f"ip netns exec {host} ss -K dst {r.ip['m1']} || true")
        r.again(host)
    need(r.until(r.well, 90) and look() == [2], "the job goes on from less")
    r.heal()
    Path("back").touch()
    r.procs["reader"].wait(90)
    log = Path("reader.log").read_text()
    print("the reader should be told, and the job hold [2.0]. It holds", look(), log)
    return "the job has lost steps" not in log


if __name__ == "__main__":
    conclude(main)
