"""A shard is within its disk's limit, and the operator drops its largest table to make room. The
replicas then budget their logs as if their snapshot were as small as the tables that are left, but
the large one is still on the disk. Training fills a disk, and its replica stops, and again
at each restart. With --alone it is the shard's only one. With --control the table is not dropped.
"""

# Variants: --alone

import subprocess
import sys
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, need

SCRIPT = """
import sys, numpy as np, paceline
worker = paceline.connect("workers")
large, small = worker.sparse("large", 250), worker.sparse("small", 250)
ones = np.ones((4000, 250), np.float32)  # 4 MB
def push(table, i):
    worker.begin(120).push({table: (np.arange(i * 4000, i * 4000 + 4000), ones)})
for i in range(26):
    push(large, i)
for i in range(150):
    push(small, i % 7)
if sys.argv[1] == "drop":
    worker.begin(120).push().wait(120)
    paceline.drop_table("large", job="job")
for i in range(400):
    push(small, i % 7)
worker.close(120)
"""


def main():
    replicas = 1 if "--alone" in sys.argv else 3
    rig = Rig(servers=3, machines=1, init=f"--shards 1 --replicas {replicas}", disk="720m")
    command = ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", SCRIPT]
    ended = subprocess.run(
        [*command, "keep" if CONTROL else "drop"], capture_output=True, text=True
    )
    full = {host: Path(f"{host}.log").read_text().count("No space left") for host in rig.servers}
    print("expected: no disk fills. Messages that one did:", full, ended.stderr[-200:])
    need(ended.returncode == 0 or any(full.values()), "the worker ends")
    status = rig.status()
    print("the job:", status.get("can_commit"), status.get("waiting_for"), status.get("warnings"))
    return any(full.values())


if __name__ == "__main__":
    conclude(main)
