"""A worker is cut off, and the job is rolled back. After `restore --replace` has returned it begins
a step, whose read waits for a lease. By the time the link heals, the job has archived its name.
The first view then renews the lease, but its ledger is held back until the name has been looked up.
So the read returns the undone value from the cache. With --control no name is archived."""

import subprocess
import sys
import time

from rig import Rig
from verdict import CONTROL, conclude, need

TABLE = "import paceline; w = paceline.connect('workers'); t = w.sparse('rows', 1);"
WORKER = (
    TABLE
    + """
w.begin().push({t: ([7], [[1]])}).wait()
step = w.begin()
value = step.read({t: [7]}, cached=True)[t].item()
step.push().wait()
print(value, flush=True)
input()
print(w.begin().read({t: [7]}, cached=True)[t].item(), flush=True)
"""
)
PASSERS_BY = "import paceline\nfor _ in range(2): paceline.connect('workers').close()"


def python_on(host):
    return ["nsenter", f"--net=/run/netns/{host}", sys.executable, "-c"]


def read_after_rollback(rig):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    worker = subprocess.Popen([*python_on("m0"), WORKER], **pipes)
    need(worker.stdout.readline().strip() == "1.0", "the first read")
    rig.cut(["m0"], rig.servers)
    need("error" not in rig.cli("restore", "zero", "--replace"), "the rollback")
    print(file=worker.stdin, flush=True)  # Only now does it begin its next step.
    subprocess.run([*python_on("op"), PASSERS_BY], check=True)
    time.sleep(0.3)
    rig.heal()
    seen = worker.stdout.readline().strip()
    worker.kill()
    worker.wait()
    return seen


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1 --mode 30")
    if not CONTROL:  # It stands for a large fleet, whose departures push a name out.
        need("error" not in rig.cli("set", "departed_kept=0"), "the setting")
    subprocess.run([*python_on("op"), TABLE + "w.close()"], check=True)
    need("error" not in rig.cli("checkpoint", "zero"), "the checkpoint")
    seen = [read_after_rollback(rig) for _ in range(4)]
    print("expected: 0.0 after each rollback\nseen:", *seen)
    return "1.0" in seen


if __name__ == "__main__":
    conclude(main)
