"""A backup takes new connections and never answers them, and then becomes the primary. A running
worker that first dials it must soon have its step saved, once. With --newcomer the primary is
deaf, and a new worker must soon get through `connect`. In the control nobody is deaf.

Promise: docs/promises.md: a primary moves to the replica that most workers reach
"""

# Variants: --newcomer
import os
import signal
import sys
import time
from pathlib import Path

import deaf_primary_holds_the_fleet as rig

import paceline

from verdict import CONTROL, conclude, in_folder


def replicas():
    """The primary comes first."""
    nodes = [node for node in paceline.status("job")["nodes"] if node["role"] == "replica"]
    return sorted(nodes, key=lambda node: not node["leader"])


def deafen(replica):
    rig.deaf_port = 0 if CONTROL else int(replica["address"].split(":")[-1])


def main(folder):
    os.chdir(folder)
    rig.cli("up", "--shards", "1", "--mode", "1")
    rig.cli("down")
    rig.put_proxies_before_servers()
    rig.cli("up")
    rig.cli("set", "silent_timeout=60", "idle_timeout=60", "stuck_timeout=60")
    worker = paceline.connect("job", name="early")
    table = worker.dense("t", size=1)
    worker.begin().push({table: [1.0]}).wait(60)
    primary, successor, _ = replicas()
    began = time.monotonic()
    if "--newcomer" in sys.argv:
        deafen(primary)
        worker.close()
        worker = paceline.connect("job", name="late", timeout=120)
    else:
        deafen(successor)
        pid = Path(f"job/run/{primary['name']}.pid").read_text().split()[0]
        os.kill(int(pid), signal.SIGKILL)
    worker.begin().push({"t": [1.0]}).wait(120)
    took = time.monotonic() - began
    saved = worker.begin().read({"t": None}, timeout=120)["t"][0]
    print(f"the worker waited {took:.1f} s, and {saved:.0f} steps of 2 are saved")
    return took > 15 or saved != 2


conclude(in_folder, main)
