"""A job in memory loses all of its replicas, and rightly stays stopped after `up`. `down` then has
the stale replicas save, says "Its data is kept", and removes the mark that guards against copies. A
copy of the folder starts with no warning from the older data. The control leaves out the `up`
before the `down`: `down` then reports the loss, and the copy is refused.
"""

import json
import os
import select
import signal
import subprocess
import sys
import tempfile

import numpy as np

import paceline

from verdict import conclude

root = tempfile.mkdtemp()
job, copy = root + "/job", root + "/copy"


def cli(folder, *args):
    done = subprocess.run(
        ["paceline", *args, "--job", folder], capture_output=True, text=True, timeout=90
    )
    if args[0] != "status":
        print(
            f"$ paceline {' '.join(args)} --job {os.path.basename(folder)}: exit "
            f"{done.returncode}:",
            (done.stdout + done.stderr).strip()[:260],
        )
    return done


def push(steps):
    with paceline.connect(job, timeout=30) as worker:
        table = worker.dense("t", size=4)
        for _ in range(steps):
            worker.begin().push({table: np.ones(4)}).wait(30)


def main():
    cli(job, "up", "--shards", "1", "--durability", "memory").check_returncode()
    push(5)
    cli(job, "down").check_returncode()
    cli(job, "up").check_returncode()
    push(20)
    for node in json.loads(cli(job, "status", "--json").stdout)["nodes"]:
        if node["role"] == "replica":
            process = os.pidfd_open(node["pid"])
            signal.pidfd_send_signal(process, signal.SIGKILL)
            select.select([process], [], [])
    if "--control" not in sys.argv:
        assert cli(job, "up", "--timeout", "5").returncode == 1
    said_kept = "data is kept" in cli(job, "down").stdout
    subprocess.run(["cp", "-a", job, copy], check=True)
    seen = None
    if cli(copy, "up", "--timeout", "20").returncode == 0:
        seen = paceline.observe(copy).read({"t": None}, timeout=20)["t"][0]
    print(
        "expected: `down` reports the loss, and the copy is refused or holds all 25 "
        "acknowledged steps"
    )
    print(
        f"seen: `down` said that the data is kept: {said_kept}; the copy",
        "is refused" if seen is None else f"runs, with {seen:.0f} steps",
    )
    return int(said_kept or seen not in (None, 25))


if __name__ == "__main__":
    conclude(main)
