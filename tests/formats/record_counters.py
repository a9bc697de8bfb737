"""Stores a job whose log has counters beside a model, and a new rate for tables under FTRL.

    unshare --uts sh -c 'hostname recorder &&
        python tests/formats/record_counters.py tests/formats/counters-0.10.0.tar.xz'

Run it with release 0.10.0 installed. tests/python/test_stored_changes.py reads the same files.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from story import run

import paceline

KEYS = np.arange(20)


def count_beside_a_model(worker):
    """None of the counts expires."""
    worker.sparse("model", 1, optimizer=paceline.SGD(), expire_after=50)
    worker.sparse("counts", 1, expire_after=5)
    for key in KEYS:
        worker.begin().push({"counts": ([key], [[1]])}, weightless=True).wait(60)


def raise_a_rate(job, worker):
    """That takes the smaller weights to 0."""
    worker.sparse("ftrl", 1, optimizer=paceline.FTRL(0.05, l1=1))
    worker.begin().push({"ftrl": (KEYS, KEYS[:, None])}).wait(60)
    paceline.set_table("ftrl", job, optimizer=paceline.FTRL(0.5, l1=1))
    worker.begin().push({"ftrl": (KEYS, np.full((20, 1), 1e-3))}).wait(60)


def contents(job):
    read = paceline.observe(job).read({"counts": KEYS, "ftrl": KEYS})
    return {name: read[name].ravel().tolist() for name in ("counts", "ftrl")}


def main(archive):
    job = "job"
    run(job, "up", "--shards", 2, "--replicas", 1, "--mode", "lockstep")
    try:
        with paceline.connect(job, "w") as worker:
            raise_a_rate(job, worker)
            count_beside_a_model(worker)
        Path("expected.json").write_text(json.dumps(contents(job)))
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
