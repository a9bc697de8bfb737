"""An observer's read is held up by a cut link. Meanwhile the table is dropped, and a worker begins
to load it afresh. The link returns, and the read gives part of the new rows and zeros for the rest,
with no error. With --rollback the job goes back instead, to a checkpoint that was taken during the
load. With --control the link returns only after the load. Needs root.
"""

# Variants: --rollback

import os
import select
import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude, need, on_cluster

GROUP = 4242  # By which the firewall knows the observer's sockets.
OBSERVER = """
import sys, paceline
observer = paceline.observe(sys.argv[1])
for _ in sys.stdin:
    try:
        print(observer.read({"words": [1, 2]}, timeout=60)["words"].ravel().tolist(), flush=True)
    except paceline.Error as error:
        print("error:", error, flush=True)
"""


def nft(rules):
    subprocess.run(["nft", rules], check=True)


def main(job, folder, _control):
    os.environ["PATH"] += ":/usr/sbin"
    worker = paceline.connect(job)
    seen = []

    def first_rows():
        yield [1], [[5.0]]
        paceline.checkpoint(folder / "early", job)
        yield [2], [[5.0]]

    worker.sparse("words", 1, values=first_rows())
    paceline.checkpoint(folder / "whole", job)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    observer = subprocess.Popen([sys.executable, "-c", OBSERVER, job], group=GROUP, **pipes)
    observer.stdin.write("read\n")
    need(observer.stdout.readline() == "[5.0, 5.0]\n", "the first read")

    (replica,) = (node for node in paceline.status(job)["nodes"] if node["role"] == "replica")
    nft("add table inet cut; add chain inet cut out { type filter hook output priority 0; }")
    port = replica["address"].split(":")[-1]
    nft(f"add rule inet cut out meta skgid {GROUP} tcp dport {port} counter drop")
    observer.stdin.write("read\n")
    while "packets 0 " in subprocess.check_output(["nft", "list", "ruleset"], text=True):
        time.sleep(0.05)
    time.sleep(0.5)

    def heal():
        nft("flush ruleset")
        if select.select([observer.stdout], [], [], 5)[0]:  # Or it waits for the load to end.
            seen.append(observer.stdout.readline().strip())

    def new_rows():
        yield [1], [[7.0]]
        if not CONTROL:
            heal()
        yield [2], [[7.0]]

    if "--rollback" in sys.argv:
        paceline.restore(folder / ("whole" if CONTROL else "early"), job, replace=True)
        heal()
        paceline.restore(folder / "whole", job, replace=True)
    else:
        paceline.drop_table("words", job)
        worker.sparse("words", 1, values=new_rows())
    if not seen:
        nft("flush ruleset")
        seen.append(observer.stdout.readline().strip())
    print("expected: both rows of one load, or an error; seen:", seen[0])
    return seen[0] not in ("[5.0, 5.0]", "[7.0, 7.0]") and not seen[0].startswith("error")


if __name__ == "__main__":
    conclude(on_cluster, main)
