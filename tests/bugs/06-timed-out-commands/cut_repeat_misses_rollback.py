"""An assign() times out and is applied. Its worker is cut off, and the job is rolled back. The
worker repeats its call, which returns as if it had succeeded, though the values are gone. With
--control the worker is not cut off.
"""

import subprocess
import sys

from rig import Rig
from verdict import CONTROL, conclude, need

WORKER = """
import time, paceline
worker, observer = paceline.connect("workers", name="w"), paceline.observe("workers")
table = worker.dense("t", 1)

def assigns(timeout):
    try:
        worker.assign({table: [100]}, timeout=timeout)
        return True
    except paceline.Unavailable:
        return False

def value():
    return observer.read({"t": None})["t"].item()

print("ready", flush=True)
input()
in_time = assigns(0)
while value() != 100:
    time.sleep(0.05)
worker.tables()
print(in_time, flush=True)
input()
done = assigns(2)
print("tried", flush=True)
while not done:
    done = assigns(2)
print(value(), flush=True)
"""


def main(control):
    rig = Rig(servers=3, machines=1, init="--shards 1")
    command = ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", WORKER]
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def go_on():
        print(file=worker.stdin, flush=True)
        return worker.stdout.readline()

    assert worker.stdout.readline() == "ready\n"
    assert "error" not in rig.cli("checkpoint", "saved")
    need(go_on() == "False\n", "the call times out")
    if not control:
        rig.cut(["m0"], rig.servers)
    assert "error" not in rig.cli("restore", "saved", "--replace")
    assert go_on() == "tried\n"
    rig.heal()
    seen = float(worker.stdout.readline())
    print("expected: 100.0, since the call began after the rollback and returned. Seen:", seen)
    return seen != 100


if __name__ == "__main__":
    conclude(main, CONTROL)
