"""With bits="auto", a frozen table is read in 16 bits if the worker has trained an earlier table of
that name.

Two workers train a table off loopback. It is dropped, and declared again at rate 0 with ids as its
values. Nobody ever pushes to the new table, yet a step reads 12345 as 12352. With --control the new
table has another name.

Kind: wrong answer
Needs: rare
Promise: T31, docs/rounding.md: auto rounds a read only if "this worker has already pushed to the
  table at a rate above 0. A frozen table may hold data, such as ids"; T24: a dropped table's name
  can be declared afresh.
Cause: src/client/rounding_policy.cc. `Choice::is_trained` is kept by the table's name, and outlives
  a drop.
"""

import subprocess
import sys

from rig import Rig
from verdict import CONTROL, conclude, need

WORKER = """
import sys, paceline
with paceline.connect("workers", "a") as a, paceline.connect("workers", "b"):
    table = a.sparse("t", dim=4, optimizer=paceline.SGD(lr=0.1))
    a.set_bits(table, "auto")
    a.begin().push({table: ([1], [[1] * 4])}).wait(30)
    paceline.drop_table("t", "job")
    frozen = a.sparse(sys.argv[1], dim=4, optimizer=paceline.SGD(lr=0), values=([1], [[12345] * 4]))
    a.set_bits(frozen, "auto")
    print(a.begin().read({frozen: [1]})[frozen][0, 0])
"""


def main():
    Rig(servers=3, machines=1, init="--shards 1", disk="600m")
    command = [
        "nsenter",
        "--net=/run/netns/m0",
        sys.executable,
        "-c",
        WORKER,
        "u" if CONTROL else "t",
    ]
    done = subprocess.run(command, capture_output=True, text=True, timeout=90)
    need(done.returncode == 0, done.stderr)
    print(f"the frozen table holds 12345; a step reads {done.stdout.strip()}")
    return float(done.stdout) != 12345


if __name__ == "__main__":
    conclude(main)
