"""A worker is cut off together with the active coordinator's machine. Another coordinator takes
over, and a second worker trains a pass. The first worker's count of that pass, by which a PyTorch
loop places its schedule, must wait or be the new one. With --control nothing is cut.

Promise: docs/promises.md, that a fault may cost time, but never a right answer.
"""

import subprocess
import sys

from rig import Rig
from verdict import CONTROL, conclude, need

ASKER = """
import paceline
worker = paceline.connect("workers")
input("ready\\n")
try:
    print(worker._pass_count("p", 3).saved)
except paceline.Unavailable:
    print("waits")
"""
TRAINER = """
import paceline
with paceline.connect("workers") as worker:
    for step, _ in worker.steps(paceline.Pass("p", 5, 1)):
        step.push()
"""


def main():
    rig = Rig(init="--shards 1")
    command = ["nsenter", "--net=/run/netns/m0", sys.executable, "-uc", ASKER]
    asker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    need(asker.stdout.readline() == "ready\n", "the first worker joins")
    side = ["m0", rig.host_of[rig.leader("coordinator")]]
    if not CONTROL:
        rig.cut(side, [it for it in rig.hosts if it not in side])
    need(rig.worker("m1", "trainer", code=TRAINER).wait(120) == 0, "the pass is trained")
    print(file=asker.stdin, flush=True)
    count = asker.stdout.readline().strip()
    print("of 5 saved items, the count is:", count)
    need(count, "an answer")
    return count not in ("5", "waits")


conclude(main)
