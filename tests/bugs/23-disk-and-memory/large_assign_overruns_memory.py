"""A sparse table is within its shard's limit, on servers with `memory_mb = 400`. A worker assigns
all of its rows, five times, while another trains. Every replica then holds more than its memory,
which a control group would end by killing all three. With --control each time takes six calls."""

import re
import subprocess
import sys
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude, need

MEMORY_MB = 400
SCRIPT = """
import sys, numpy as np, paceline
worker = paceline.connect("workers")
table = worker.sparse("rows", 250)
for _ in range(5):
    for keys in np.split(np.arange(180_000), int(sys.argv[1])):
        try:
            worker.assign({table: (keys, np.ones((len(keys), 250), np.float32))}, timeout=60)
        except ValueError as refusal:
            print("refused:", refusal)
"""


def peak_mb(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def main():
    rig = Rig(servers=3, machines=1, init="--shards 1", disk="3g", memory_mb=MEMORY_MB)
    rig.worker("m0", "trainer", floats=100, pace=0.05)
    command = ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", SCRIPT]
    need(subprocess.run([*command, "6" if CONTROL else "1"]).returncode == 0, "the worker ends")
    peaks = [peak_mb(rig.pid(name)) for name in rig.host_of if name.startswith("shard")]
    print(f"expected: no replica passes {MEMORY_MB} MB. Their peaks:", peaks)
    return max(peaks) > MEMORY_MB


if __name__ == "__main__":
    conclude(main)
