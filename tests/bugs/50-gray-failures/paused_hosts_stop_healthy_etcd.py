"""`paceline host` alone is suspended on two machines, and all nodes run on. No step is saved until
one of them is resumed. At d573471f the job goes on at its full pace. The control suspends one.

Kind: stall (a regression of 0ab607c7, whose recorded costs do not name it)
Needs: two suspended supervisors
Promise: docs/promises.md: the job goes on while a majority of etcd and of each shard runs
Cause: EtcdRelay carries all of a member's peer traffic on a thread of the host's process.
"""

# Open: stall.
import time

from rig import Rig
from verdict import CONTROL, conclude, wait_until


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1")
    rig.worker("m0", "w", floats=1000)
    wait_until(lambda: rig.acks(["w"]), "first steps")
    rig.signal("STOP", *rig.servers[: 1 if CONTROL else 2])
    time.sleep(1)
    before = len(rig.acks(["w"]))
    goes_on = rig.until(lambda: len(rig.acks(["w"])) > before + 10, 40)
    print("steps saved since:", len(rig.acks(["w"])) - before)
    return not goes_on


if __name__ == "__main__":
    conclude(main)
