"""A worker stops hearing the coordinators just as it calls assign, and meanwhile other clients run
8,200 commands (here snapshots; followers and passes make them too). When the link is back, assign
raises ValueError, "too old for the job to say whether it ran", though it was applied.
"""

import subprocess
import sys

from rig import Rig, sh
from verdict import CONTROL, conclude

WORKER = """
import sys, paceline
with paceline.connect("workers", name="w") as worker, worker.paused():
    table = worker.dense("t", size=1)
    print("ready", flush=True)
    sys.stdin.readline()
    try:
        worker.assign({table: [7]})
        print("returned", flush=True)
    except paceline.Error as error:
        print("ValueError:" if isinstance(error, ValueError) else "Error:", error, flush=True)
"""
OTHERS = """
import sys, time, paceline
from concurrent.futures import ThreadPoolExecutor
eye, end = paceline.observe("workers"), time.monotonic() + 30
while eye.read({"t": None})["t"][0] != 7:
    assert time.monotonic() < end, "the assign did not get through"
with ThreadPoolExecutor(50) as pool:  # Each snapshot is two commands.
    list(pool.map(lambda _: eye.snapshot().close(), range(int(sys.argv[1]))))
"""


def on(host, code, *arguments):
    return ["nsenter", f"--net=/run/netns/{host}", sys.executable, "-c", code, *arguments]


def is_connected(ports):
    lines = sh("ip netns exec m0 ss -Htn state established").splitlines()
    return any(line.split()[3].rpartition(":")[2] in ports.split(",") for line in lines)


def main(control):
    rig = Rig(servers=3, machines=1, init="--shards 1")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    worker = subprocess.Popen(on("m0", WORKER), **pipes)
    assert worker.stdout.readline() == "ready\n"
    coordinators = [node for node in rig.status()["nodes"] if node["role"] == "coordinator"]
    ports = ",".join({node["address"].rpartition(":")[2] for node in coordinators})
    assert is_connected(ports)
    rig.drop(rig.servers, ["m0"], f"tcp sport {{ {ports} }} meta length gt 80")
    print(file=worker.stdin, flush=True)
    subprocess.run(on("op", OTHERS, "1000" if control else "4200"), check=True)
    # The cut lasts until the worker has given up the connection that the answer is queued on.
    rig.cut(rig.servers, ["m0"])
    assert rig.until(lambda: not is_connected(ports), 40)
    rig.heal()
    answer = worker.stdout.readline().strip()
    assert answer
    print("expected: the table holds the assigned value, so assign does not raise ValueError")
    print("seen:", answer)
    return 1 if answer.startswith("ValueError") else 0


if __name__ == "__main__":
    conclude(main, CONTROL)
