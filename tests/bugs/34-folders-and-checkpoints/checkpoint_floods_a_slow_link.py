"""Over a link of 20 Mbit/s, `paceline checkpoint` of a healthy, idle job fails, whatever its
--timeout, after it has downloaded the model several times over. So do `export` and a series.

Kind: broken promise. No checkpoint can be taken, which for a job in memory is the only lasting
  copy.
Needs: plain use, from a machine whose link, or share of one, is slow. At 50 Mbit/s it succeeds, for
  half as many bytes again.
Promise: O2 and O3, checkpoints.md: the command streams each shard, and needs no shared storage.
Cause: Driver::Ask (src/client/driver.cc) repeats its request each second while the answer is still
  arriving, and ImageCache::OnRequest sends the 1 MB piece again for each repeat. The copies queue
  ahead of the next piece, which is then asked for more often still, until one waits for over
  kPieceTimeout (10 s, src/admin/checkpoint/take.cc). Each of the three attempts ends so.
"""

import sys

from rig import Rig, sh
from verdict import CONTROL, conclude, need

MEGABYTES = 48
FILL = f"import paceline as p; p.connect('workers').dense('t', {MEGABYTES * 250_000})"


def main():
    rig = Rig(machines=1, init="--shards 4")
    need(rig.spawn("m0", "fill", sys.executable, "-c", FILL).wait(120) == 0, "a table")
    rig.cap("op", 100 if CONTROL else 20)
    saved = rig.cli("checkpoint", "saved", "--timeout", 600)
    received = int(sh("ip netns exec op cat /sys/class/net/eth0/statistics/rx_bytes")) / 1e6
    print(f"expected: a checkpoint, for about {MEGABYTES} MB on the link")
    print(f"seen:     {saved}, for {received:.0f} MB")
    return "error" in saved or received > 3 * MEGABYTES


if __name__ == "__main__":
    conclude(main)
