"""`paceline host` alone is suspended on two machines, and all nodes run on. No step is saved until
one of them is resumed. The control suspends one.

With --relays, the relays of two members are suspended instead, and their hosts must replace them.

Promise: docs/promises.md: the job goes on while a majority of etcd and of each shard runs
Cause: a thread of the host's process carried all of its member's peer traffic.
"""

# Variants: --relays
import sys
import time

from rig import Rig
from verdict import CONTROL, conclude, wait_until


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1")
    rig.worker("m0", "w", floats=1000)
    wait_until(lambda: rig.acks(["w"]), "first steps")
    relays = [f"the relay of {node}" for node in rig.host_of if node.startswith("etcd")]
    victims = relays if "--relays" in sys.argv else rig.servers
    rig.signal("STOP", *victims[: 1 if CONTROL else 2])
    time.sleep(1)
    before = len(rig.acks(["w"]))
    goes_on = rig.until(lambda: len(rig.acks(["w"])) > before + 10, 40)
    print("steps saved since:", len(rig.acks(["w"])) - before)
    return not goes_on


if __name__ == "__main__":
    conclude(main)
