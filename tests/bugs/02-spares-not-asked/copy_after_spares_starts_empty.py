"""A job in memory loses its three first replicas one at a time, and spares take their slots, with
nothing lost. After `down`, a copy of the folder either starts as an empty job and says that it is
up, or never starts and says that every replica is empty, though its running spares hold every step.
The control lets only two of the three be replaced.
"""

import json
import os
import signal
import subprocess
import tempfile
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude

root = tempfile.mkdtemp()
job, copy = root + "/job", root + "/copy"


def cli(folder, *args):
    return subprocess.run(
        ["paceline", *args, "--job", folder], capture_output=True, text=True, timeout=120
    )


def node(name):
    return next(
        n for n in json.loads(cli(job, "status", "--json").stdout)["nodes"] if n["name"] == name
    )


def main():
    cli(
        job,
        "up",
        "--shards",
        "1",
        "--spares",
        "3",
        "--durability",
        "memory",
        "--checkpoint-every",
        "0",
        "--set",
        "replace_timeout=1",
    ).check_returncode()
    with paceline.connect(job, timeout=30) as worker:
        table = worker.dense("t", size=4)
        worker.dense("large", size=20_000_000)
        for _ in range(5):
            worker.begin().push({table: np.ones(4)}).wait(30)
    for name in ["shard0-a", "shard0-b", "shard0-c"][: 2 if CONTROL else 3]:
        os.kill(node(name)["pid"], signal.SIGKILL)
        end = time.monotonic() + 40
        while node(name)["shard"] is not None:
            assert time.monotonic() < end, "no spare stood in"
            time.sleep(0.3)
    assert paceline.observe(job).read({"t": None}, timeout=20)["t"][0] == 5
    print(cli(job, "down").stdout.strip())
    subprocess.run(["cp", "-a", job, copy], check=True)
    up = cli(copy, "up", "--timeout", "20", "--checkpoint-every", "0")
    print(
        f"`up` on the copy: exit {up.returncode}:",
        up.stdout.strip(),
        up.stderr.strip().splitlines()[-1],
    )
    try:
        seen = paceline.observe(copy).read({"t": None}, timeout=10)["t"][0]
    except paceline.Error as error:
        seen = error
    print("expected: the copy holds the 5 acknowledged steps\nseen:", seen)
    return int(seen != 5)


if __name__ == "__main__":
    conclude(main)
