"""A shard is within its limit, on servers with `memory_mb = 600`. One backup is down for a while,
and is rebuilt from a peer's image when it returns. It keeps its old tables until the new ones are
on its disk, beside its rounds and buffers, so it holds a fifth more than its memory. A control
group would kill it, and the same would happen at each restart. With --control it returns with an
empty folder.
"""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

MEMORY_MB = 600
BATCHES, BATCH, DIM = 72, 4000, 250  # 279 MB, of the 300 that are allowed.


def cli(*words):
    done = subprocess.run(["paceline", *words, "--job", "job"], capture_output=True, text=True)
    need(done.returncode == 0, done.stderr)
    return done.stdout


def replicas():
    return [node for node in paceline.status("job")["nodes"] if node["role"] == "replica"]


def peak_mb(node):
    return (
        int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10
    )


def main():
    os.chdir(tempfile.mkdtemp())
    subprocess.run(["mount", "-t", "tmpfs", "-osize=4500m", "-", os.getcwd()], check=True)
    os.chdir(os.getcwd())
    cli("up", "--shards", "1")
    cli("down")
    file = Path("job/job.toml")
    file.write_text(file.read_text().replace("memory_mb = 0", f"memory_mb = {MEMORY_MB}"))
    cli("up")
    worker = paceline.connect("job")
    table = worker.sparse("ads", DIM)
    ones = np.ones((BATCH, DIM), np.float32)

    def train(passes):
        for number in range(passes * BATCHES):
            keys = np.arange(BATCH) + number % BATCHES * BATCH
            worker.begin(60).push({table: (keys, ones)}).wait(60)

    train(1)
    backup = next(node for node in replicas() if not node["leader"])
    os.kill(backup["pid"], signal.SIGKILL)
    train(6)
    if CONTROL:
        shutil.rmtree(backup["data_dir"])
    cli("up")
    train(1)
    while any(node["state"] != "ok" for node in replicas()):
        time.sleep(0.2)
    need("rebuilding" in cli("events"), "it is rebuilt")
    peaks = {node["name"]: peak_mb(node) for node in replicas()}
    print(f"expected: no replica passes {MEMORY_MB} MB. {backup['name']} was away. Peaks:", peaks)
    return max(peaks.values()) > MEMORY_MB


if __name__ == "__main__":
    conclude(main)
