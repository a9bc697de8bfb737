"""Stores a job whose log has a round that needs far more than its `memory_mb` of 128.

    unshare --uts sh -c 'hostname recorder &&
        python tests/formats/record_burst.py tests/formats/burst-0.10.0.tar.xz'

Run it with release 0.10.0 installed. tests/python/test_stored_burst.py reads it.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from story import run

import paceline

IDS = 5_000_000


def declare_tables(worker):
    """The last two do not fit together, and the second not with its counts."""
    worker.sparse("ids", 1, max_rows=1000)
    worker.sparse("counted", 1, max_rows=2_000_000, min_count=2)
    worker.sparse("beside", 1, max_rows=2_000_000)


def main(archive):
    job = "job"
    run(job, "up", "--shards", 1, "--replicas", 1, "--mode", "lockstep")
    run(job, "down")
    file = Path("job/job.toml")
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 128"))
    run(job, "up")
    try:
        with paceline.connect(job, "w") as worker:
            declare_tables(worker)
            worker.begin().push({"ids": (np.arange(1000), np.ones(1000))}).wait(60)
            worker.begin().push({"ids": (np.arange(IDS), np.ones(IDS))}).wait(60)
    finally:
        run(job, "down")
    shutil.rmtree("job/logs")
    for file in [*Path("job/run").glob("*.pid"), Path("job/home")]:
        file.unlink()  # It names the machine's boot or disk.
    anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
    subprocess.run(["tar", *anonymous, "-SI", "xz -9", "-cf", archive, "."], check=True)


if __name__ == "__main__":
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main(target)
