"""Under `ulimit -n 1024`, which `up` accepts, about a thousand idle connections that prove nothing
take all of a replica's descriptors. Its next log segment cannot be opened, so it exits. The control
opens none.
"""

import json
import resource
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude

root = tempfile.mkdtemp()
job = root + "/job"


def cli(*args, **more):
    return subprocess.run(
        ["paceline", *args, "--job", job], capture_output=True, text=True, timeout=90, **more
    )


def replica():
    return next(
        n for n in json.loads(cli("status", "--json").stdout)["nodes"] if n["role"] == "replica"
    )


def main():
    cli(
        "up",
        "--shards",
        "1",
        "--replicas",
        "1",
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
    ).check_returncode()
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    host, port = replica()["address"].rsplit(":", 1)
    worker = paceline.connect(job, timeout=30)
    table, ones = worker.dense("t", size=2_000_000), np.ones(2_000_000, np.float32)
    worker.begin().push({table: ones}).wait(30)
    try:
        for _ in range(4):
            idle = [] if CONTROL else [socket.socket() for _ in range(1024)]
            for connection in idle:
                connection.setblocking(False)
                connection.connect_ex((host, int(port)))
            for _ in range(6):
                worker.begin().push({table: ones}).wait(10)
    except paceline.Unavailable as error:
        print("the worker:", error)
    time.sleep(1)
    state = replica()["state"]
    print(
        "expected: the replica runs on\nseen: it is",
        state + ". Its log ends:",
        Path(job + "/logs/shard0-a.log").read_text().splitlines(True)[-1].strip(),
    )
    return int(state == "down")


if __name__ == "__main__":
    conclude(main)
