"""A script closes its worker and assigns a table, as the manual allows. The link is slow, and the
call times out. The script connects again under the same name and saves a step. Then the old
assignment lands and erases it, though it takes effect "never after anything that the worker does
later" (docs/python.md), and "a replaced worker's assign is refused". With --control the worker is
closed only after the call."""

import subprocess
import sys

from rig import Rig
from verdict import CONTROL, conclude, need

SCRIPT = """
import sys, time, numpy as np, paceline
old = paceline.connect("workers", name="w")
big, small = old.dense("big", 5_000_000), old.sparse("small", 1)
if sys.argv[1] == "False":
    old.close()
try:
    old.assign({big: np.ones(5_000_000, np.float32), small: ([7], [[100]])}, timeout=1)
    sys.exit("it did not time out")
except paceline.Unavailable:
    old.close()
with paceline.connect("workers", name="w") as new:
    new.begin().push({new.table("small"): ([7], [[1]])}).wait()
    observer = paceline.observe("workers")
    print(observer.read({"small": [7]})["small"].item())
    time.sleep(15)
    print(observer.read({"small": [7]})["small"].item())
"""


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1")
    rig.cap("m0", 20)
    command = ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", SCRIPT, str(CONTROL)]
    seen = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.split()
    need(len(seen) == 2, "two reads")
    print("expected: 1.0 or 101.0 after the step, and the same later. Seen:", *seen)
    return seen[0] != seen[1]


if __name__ == "__main__":
    conclude(main)
