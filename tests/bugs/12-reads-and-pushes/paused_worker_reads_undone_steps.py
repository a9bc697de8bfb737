"""A worker is paused with a step under way, as by a VM's migration, and the job is rolled back
meanwhile. When it goes on, its link is not back yet. The view that has waited in its socket since
before the rollback renews its read lease, so a step that it begins after `restore --replace` has
returned reads the undone value. With --control it is cut off but not paused."""

import signal
import subprocess
import sys
import time

from rig import Rig
from verdict import CONTROL, conclude, need

TABLE = "import paceline; w = paceline.connect('workers'); t = w.sparse('rows', 1);"
WORKER = (
    TABLE
    + """
import os, signal, sys, time
w.begin().push({t: ([7], [[1]])}).wait()
step = w.begin()
print(step.read({t: [7]}, cached=True)[t].item(), flush=True)
step.push()
time.sleep(0.002)
if sys.argv[1] == "False":
    os.kill(os.getpid(), signal.SIGSTOP)
input()
print(w.begin().read({t: [7]}, cached=True)[t].item(), flush=True)
"""
)
ON_M0 = ["nsenter", "--net=/run/netns/m0", sys.executable, "-c"]


def read_after_rollback(rig):
    pipe = subprocess.PIPE
    worker = subprocess.Popen([*ON_M0, WORKER, str(CONTROL)], stdin=pipe, stdout=pipe, text=True)
    need(worker.stdout.readline().strip() == "1.0", "the first read")
    time.sleep(0.5)
    rig.cut(["m0"], rig.servers)
    need("error" not in rig.cli("restore", "zero", "--replace"), "the rollback")
    print(file=worker.stdin, flush=True)  # Only now does it begin its next step.
    worker.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    rig.heal()
    seen = worker.stdout.readline().strip()
    worker.kill()
    worker.wait()
    return seen


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1 --mode 30")
    subprocess.run([*ON_M0, TABLE + "w.close()"], check=True)
    need("error" not in rig.cli("checkpoint", "zero"), "the checkpoint")
    rig.worker("op", "peer", floats=1)
    need(rig.until(lambda: rig.acks(["peer"]), 30), "the peer trains")
    seen = [read_after_rollback(rig) for _ in range(3)]
    print("expected: 0.0 after each rollback\nseen:", *seen)
    return "1.0" in seen


if __name__ == "__main__":
    conclude(main)
