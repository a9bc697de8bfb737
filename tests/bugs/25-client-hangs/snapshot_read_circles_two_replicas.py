"""While a snapshot is open, one replica is killed and comes back without it, and later the reader's
link to another replica is cut. The third replica has the snapshot and can be reached, but the
reader goes back and forth between the other two for as long as the cut lasts. The manual says that
a snapshot survives a replica's failure and is lost only once a whole shard lacks it, and that one
cut link is routed around.
"""

import subprocess
import sys
import time

from rig import Rig
from verdict import CONTROL, conclude

READER = """
import sys, paceline
eye = paceline.observe("workers"); snapshot = eye.snapshot(timeout=30); print("open", flush=True)
for _ in sys.stdin:
    said = []
    for name, source in (("snapshot read", snapshot), ("plain read", eye)):
        try: said.append(f"{name} gives {source.read({'small': None}, timeout=20)['small'][0]}")
        except paceline.Error as e: said.append(f"{name} fails with {type(e).__name__}: {e}")
    print("; ".join(reversed(said)), flush=True)
"""
TRAINER = """
import sys, numpy as np, paceline
with paceline.connect("workers", timeout=30) as worker:
    small, large = worker.dense("small", size=4), worker.dense("large", size=500_000)
    for _ in range(int(sys.argv[1])):
        worker.begin().push({small: np.ones(4), large: np.ones(500_000)}).wait(30)
"""


def main(control):
    r = Rig(servers=3, machines=1, init="--shards 1")

    def train(steps):
        assert r.spawn("op", "trainer", sys.executable, "-c", TRAINER, steps).wait() == 0

    train(5)
    reader = subprocess.Popen(
        ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", READER],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert reader.stdout.readline() == "open\n"

    def look():
        print(file=reader.stdin, flush=True)
        return reader.stdout.readline().strip()

    train(100)  # Enough for each replica to write its tables to disk and trim its log.
    time.sleep(1)
    if not control:
        old = r.pid("shard0-b")
        r.signal("KILL", "shard0-b")
        assert r.until(lambda: r.pid("shard0-b") != old, 30)
    assert r.until(lambda: r.well() and r.leader("replica") == "shard0-a", 60)
    before = look()
    print("all links up:", before)
    assert before.endswith("snapshot read gives 5.0")
    r.cut(["m0"], [r.host_of["shard0-a"]])
    print("expected with one link cut: plain read gives 105.0; snapshot read gives 5.0")
    seen = look()
    print("seen with one link cut:    ", seen)
    assert seen.startswith("plain read gives 105.0")
    r.heal()
    print("healed:", look())
    return int(not seen.endswith("snapshot read gives 5.0"))


if __name__ == "__main__":
    conclude(main, CONTROL)
