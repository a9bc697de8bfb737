"""A shard is within its limit, on servers with `memory_mb = 600`. A backup is killed and restarted.
It replays its log with no limit on the rounds that it keeps, and that memory is never given back. A
rollback then takes it past its memory. With --control it is not restarted.
"""

import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

MEMORY_MB = 600
BATCHES, BATCH, DIM = 71, 4000, 250  # 279 MB, of the 300 that are allowed.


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
    subprocess.run(["mount", "-t", "tmpfs", "-osize=20g", "-", os.getcwd()], check=True)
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

    train(3)
    cli("checkpoint", "saved")
    if not CONTROL:
        backup = next(node for node in replicas() if not node["leader"])
        os.kill(backup["pid"], signal.SIGKILL)
        while any(node["pid"] == backup["pid"] for node in replicas()):
            time.sleep(0.2)
        cli("up")
    cli("restore", "saved", "--replace")
    peaks = {node["name"]: peak_mb(node) for node in replicas()}
    print(f"expected: no replica passes {MEMORY_MB} MB. Peaks:", peaks)
    return max(peaks.values()) > MEMORY_MB


if __name__ == "__main__":
    conclude(main)
