"""A client is cut off before a shard loses its majority. No message reaches it, so it cannot name
that shard. Its waits end by their timeouts, and name what it cannot reach. With --control the
client is not cut off, and names the shard.

Promise: P5, docs/promises.md
"""

import subprocess
import sys

from rig import Rig
from verdict import CONTROL, conclude, need

CLIENT = """
import sys, numpy as np, paceline
worker = paceline.connect("workers", name="w")
table = worker.dense("t", size=50_000, optimizer=paceline.SGD(lr=1.0))
step = next(iter(worker.steps()))
print("ready", flush=True)
ticket = None
for _ in sys.stdin:
    ticket = ticket or step.push({table: np.ones(50_000, np.float32)}, examples=1)
    try:
        ticket.wait(timeout=1)
        print("saved", flush=True)
    except paceline.Error as error:
        print(repr(str(error)), flush=True)
"""


def main():
    rig = Rig(machines=1)
    replicas = [it["name"] for it in rig.status()["nodes"] if it["shard"] == 1]
    command = ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", CLIENT]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    need(client.stdout.readline() == "ready\n", "the client has a step")

    def names_the_cause():
        print(file=client.stdin, flush=True)
        said = client.stdout.readline()
        print(said, end="")
        need(said not in ("", "saved\n"), "the wait times out")
        return "shard 1 has no majority" in said if CONTROL else "coordinator" in said

    if not CONTROL:
        rig.cut(["m0"], rig.servers)
    rig.signal("STOP", *replicas[:2])
    need(rig.until(lambda: rig.status().get("can_commit") is False, 120), "the job pauses")
    return not any(names_the_cause() for _ in range(10))


if __name__ == "__main__":
    conclude(main)
