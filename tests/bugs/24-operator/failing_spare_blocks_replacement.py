"""A replica hangs for good, and the spare that is chosen for its slot has a full disk. That spare
exits and is restarted, never more than 30 s apart, so it is never "away" for replace_timeout.
Its move is never called off, the healthy spare is never tried, and `move --to` the healthy spare
only waits. The shard stays at two copies, and `status` has no warning. With --control the first
spare's disk has room. It takes two minutes with the bug.
"""

import os
import signal
import subprocess
import tempfile
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude

PATIENCE = 110  # Over three times the default replace_timeout.


def cli(*words):
    command = ["paceline", *words, "--job", "job"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode


def good_copies():
    nodes = paceline.status("job")["nodes"]
    return [node["name"] for node in nodes if node["shard"] == 0 and node["state"] == "ok"]


def main():
    size = "500m" if CONTROL else "2m"
    assert cli("up", "--shards", "1", "--spares", "2", "--supervise") == 0
    subprocess.run(["mount", "-t", "tmpfs", f"-osize={size}", "-", "job/data/spare0"], check=True)
    with paceline.connect("job") as worker:
        table = worker.dense("t", 1_000_000)
        for _ in range(3):
            worker.begin().push({table: np.ones(1_000_000)}).wait(30)

    nodes = {node["name"]: node for node in paceline.status("job")["nodes"]}
    os.kill(nodes["shard0-c"]["pid"], signal.SIGSTOP)
    while "shard0-c" in good_copies():
        time.sleep(0.1)
    cli("move", "shard0-c", "--timeout", "3")  # Only to save the first 30 s.
    deadline = time.monotonic() + PATIENCE
    while len(copies := good_copies()) < 3 and time.monotonic() < deadline:
        time.sleep(1)
    if len(copies) < 3:
        cli("move", "shard0-c", "--to", "spare1", "--timeout", "10")
        cli("events")
    print(f"expected: three good copies within {PATIENCE} s, since spare1 is healthy and free")
    print("seen:    ", copies, "with the warnings", paceline.status("job")["warnings"])
    return 0 if len(copies) == 3 else 1


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
