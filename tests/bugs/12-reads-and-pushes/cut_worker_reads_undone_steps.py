"""A worker is cut off while the job is rolled back. After `restore --replace` has returned, it
begins a new step, and a cached read gives the steps that were undone. But "none of
them shows in a later step's reads, cached or not" (docs/promises.md). The step is later dropped."""

import subprocess
import sys

from rig import Rig
from verdict import CONTROL, conclude

WORKER = """
import sys, paceline
worker = paceline.connect("workers", name="w")
table = worker.sparse("t", 1)
for line in sys.stdin:
    try:
        step = worker.begin(timeout=3)
        value = step.read({table: [7]}, cached=True, timeout=3)[table].item()
    except paceline.Unavailable:
        value = "no answer"
    if line == "train\\n":
        step.push({table: ([7], [[1]])}).wait()
    print(value, flush=True)
"""


def main(control):
    rig = Rig(servers=3, machines=1, init="--shards 1")
    command = ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", WORKER]
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask(what):
        print(what, file=worker.stdin, flush=True)
        return worker.stdout.readline().strip()

    assert ask("train") == "0.0"
    assert "error" not in rig.cli("checkpoint", "saved")
    assert [ask("train") for _ in range(5)][-1] == "5.0"
    if not control:
        rig.cut(["m0"], rig.servers)
    assert "error" not in rig.cli("restore", "saved", "--replace")
    seen = ask("read")
    assert seen
    print("expected: a step that begins after the rollback reads 1.0, or gets no answer")
    print("seen:", seen)
    return 0 if seen in ("1.0", "no answer") else 1


if __name__ == "__main__":
    conclude(main, CONTROL)
