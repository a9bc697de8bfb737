"""A worker's link is cut for a few seconds, so its assign() times out, and it repeats the call
until that succeeds, as the manual says it may. Then it trains. The attempts that timed out are
still queued, and are applied after the one that succeeded, so they overwrite steps that were
acknowledged since.
"""

import subprocess
import sys
import time

from rig import Rig
from verdict import CONTROL, conclude

WORKER = """
import sys, time, numpy as np, paceline
timeout = float(sys.argv[1])
with paceline.connect("workers", name="w") as worker:
    table, eye = worker.dense("t", size=4), paceline.observe("workers"); print("ready", flush=True)
    for _ in sys.stdin:
        tries = 1
        while True:
            try: worker.assign({table: np.zeros(4)}, timeout=timeout); break
            except paceline.Unavailable: tries += 1
        for _ in range(30): worker.begin().push({table: np.ones(4)}).wait()
        time.sleep(2); print(tries, *eye.read({"t": None})["t"], flush=True)
"""


def main(control):
    r = Rig(servers=3, machines=1)
    worker = subprocess.Popen(
        ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", WORKER, "600" if control else "1"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert worker.stdout.readline() == "ready\n"
    print(
        "expected: after assign(0) has returned and 30 steps of +1 are acknowledged, the "
        "table holds 30"
    )
    for i in range(5 if control else 14):
        seconds = 3.2 + i * 0.37 % 1.5
        r.cut(["m0"], r.servers)
        print(file=worker.stdin, flush=True)
        time.sleep(seconds)
        r.heal()
        tries, *values = worker.stdout.readline().split()
        assert len(values) == 4
        print(
            f"cut for {seconds:.1f} s, {tries} calls of assign: the table holds {' '.join(values)}"
        )
        if values != ["30.0"] * 4:
            return 1
    return 0


if __name__ == "__main__":
    conclude(main, CONTROL)
