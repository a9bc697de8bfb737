"""A worker is cut off from the coordinators while the job is rolled back. After `restore --replace`
has returned, it begins a new step, and a plain read gives the steps that were undone. But "none of
them shows in a later step's reads, cached or not" (docs/promises.md). The values come from its host
group's copy of a dense table, with default options, or with --replica from the replica on its own
machine. With --control nothing is cut."""

# Variants: --replica

import subprocess
import sys

from rig import Rig
from verdict import CONTROL, conclude, need

WORKER = """
import sys, numpy as np, paceline
name, size = sys.argv[1], int(sys.argv[2])
worker = paceline.connect("workers", name=name)
table = worker.dense("t", size)
for line in sys.stdin:
    try:
        step = worker.begin(timeout=3)
        value = step.read({table: None}, timeout=3)[table][0]
    except paceline.Unavailable:
        value = "no answer"
    if line == "train\\n":
        step.push({table: np.ones(size)}).wait()
    print(value, flush=True)
"""
NEIGHBOUR = """
import time, paceline
with paceline.connect("workers", name="neighbour") as worker, worker.paused():
    print("connected", flush=True)
    time.sleep(100)
"""


def main(control, beside_replica):
    rig = Rig(servers=3, machines=1, init="--shards 1")
    host = "s2" if beside_replica else "m0"
    python = ["nsenter", f"--net=/run/netns/{host}", sys.executable, "-c"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    if not beside_replica:
        neighbour = subprocess.Popen([*python, NEIGHBOUR], **pipes)
        need(neighbour.stdout.readline(), "the neighbour connects")
    size = "1" if beside_replica else "100000"
    worker = subprocess.Popen([*python, WORKER, "w", size], **pipes)

    def ask(what):
        print(what, file=worker.stdin, flush=True)
        return worker.stdout.readline().strip()

    need(ask("train") == "0.0", "the first step")
    need("error" not in rig.cli("checkpoint", "saved"), "the checkpoint")
    need([ask("train") for _ in range(5)][-1] == "5.0", "five more steps")
    need(ask("read") == "6.0", "a read")
    if not control:
        rig.cut([host], [other for other in rig.hosts if other != host])
    need("error" not in rig.cli("restore", "saved", "--replace"), "the rollback")
    seen = ask("read")
    need(seen, "the worker runs")
    print("expected: a step that begins after the rollback reads 1.0, or gets no answer")
    print("seen:", seen)
    return seen not in ("1.0", "no answer")


if __name__ == "__main__":
    conclude(main, CONTROL, "--replica" in sys.argv)
