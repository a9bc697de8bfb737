"""A shard's tables may take a quarter of its disk, and a dense table that would not fit is refused.
A dense SGD table at 75% of that limit is accepted with no warning, and a few slow steps later the
replicas have filled their own disks and exited. After a restart they fill them again, with a spare
segment still lying unused, so the job cannot go on. Needs root, for three small tmpfs disks in a
private mount namespace. With --control the disks are 1,000 MB and not 300. With --rows the table
is sparse and nearer the limit, and steps push all its rows without a pause, which no declaration
can foresee.
"""

# Variants: --rows

import os
import subprocess
import sys
import tempfile
import time

from verdict import CONTROL, conclude

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            "--pid",
            "--mount-proc",
            "--kill-child",
            sys.executable,
            "-u",
            *sys.argv,
        ],
        dict(os.environ, IN_NAMESPACE="1"),
    )

ROWS = "--rows" in sys.argv
PATIENCE = 120 if ROWS else 8


def sh(command, check=True):
    return subprocess.run(command, shell=True, text=True, capture_output=True, check=check)


def main(root):
    import numpy as np

    import paceline

    disk_mb, floats, job = 1000 if CONTROL else 300, (62 if ROWS else 50) << 18, f"{root}/job"
    sh(
        f"ip link set lo up && mount -t tmpfs none {root} && paceline up --job {job} "
        "--shards 1 --mode lockstep"
    )

    def replicas():
        return [n for n in paceline.status(job)["nodes"] if n["role"] == "replica"]

    folders = [f"{job}/data/{n['name']}" for n in replicas()]
    sh(f"paceline down --job {job}")
    for d in folders:
        sh(
            f"mv {d} {d}.old && mkdir {d} && mount -t tmpfs -o size={disk_mb}m,mode=700 "
            f"none {d} && cp -a {d}.old/. {d} && rm -r {d}.old"
        )
    sh(f"paceline up --job {job}")
    worker = paceline.connect(job)
    update, rule = np.ones(floats, np.float32), paceline.SGD(lr=1.0)
    try:
        if ROWS:
            table = worker.sparse("t", dim=1024, optimizer=rule)
            update = np.arange(floats // 1024), update.reshape(-1, 1024)
        else:
            table = worker.dense("t", size=floats, optimizer=rule)
    except ValueError as refusal:
        print("the table was refused, as is allowed:", refusal)
        return 0
    time.sleep(2)
    print(
        f"a table of {floats >> 18} MB on disks of {disk_mb} MB was accepted. Warnings:",
        paceline.status(job)["warnings"],
    )

    def train(steps):
        for n in range(steps):
            try:
                worker.begin(timeout=PATIENCE).push({table: update}).wait(timeout=PATIENCE)
            except paceline.Unavailable as error:
                print(f"  after {n} steps: {error}")
                return False
            time.sleep(0 if ROWS else 0.5)  # Far longer than a snapshot takes.
        return True

    print("expected: 20 steps are saved, and all three replicas run")
    trained = train(20)
    down = [n["name"] for n in replicas() if n["state"] == "down"]
    print("seen:", "all were saved" if trained else "the job stopped", "- replicas down:", down)
    if not down:
        return 0 if trained else 2
    print(sh(f"grep -h critical {job}/logs/shard*.log; ls -l {job}/data/{down[0]}").stdout)
    for attempt in range(2):
        sh(f"paceline up --job {job} --timeout 8", check=False)
        train(3)
        print(
            f"after `paceline up` number {attempt + 1}, down:",
            [n["name"] for n in replicas() if n["state"] == "down"],
        )
    return 1 if "No space left" in sh(f"cat {job}/logs/shard*.log").stdout else 2


if __name__ == "__main__":
    folder = tempfile.mkdtemp()
    conclude(main, folder)
