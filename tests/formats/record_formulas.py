"""Stores a job whose log holds rounds that later rules would train otherwise.

    unshare --uts sh -c 'hostname recorder &&
        python tests/formats/record_formulas.py tests/formats/formulas-0.10.0.tar.xz'

Run it with release 0.10.0 installed. tests/python/test_formats.py reads the same files.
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

KEYS = np.arange(3)
ROWS = np.linspace(-1, 2, 12).reshape(3, 4)
# A tiny first norm, and spikes that come again.
NORMS = [1e-9, 1, 1, 1, 1e-9, 1e-9, 50, 1e-9, 1e-9, 50, 1e-9]


def weights(job):
    queries = {"ftrl.rows": KEYS, "ftrl.dense": None, "half": KEYS, "clipped": None}
    with paceline.observe(job) as observer:
        read = observer.read(queries)
    return {name: read[name].tolist() for name in queries}


def train(worker):
    ftrl, sgd = paceline.FTRL(l1=0.01), paceline.SGD(lr=0.002)
    rows = worker.sparse("ftrl.rows", 4, optimizer=ftrl, values=(KEYS, ROWS))
    dense = worker.dense("ftrl.dense", 4, optimizer=ftrl, init=paceline.Constant(3))
    half = worker.sparse("half", 4, optimizer=sgd, values=(KEYS, ROWS), store_bf16=True, max_norm=1)
    clipped = worker.dense("clipped", 1, optimizer=paceline.SGD(lr=1))
    for step in range(6):
        updates = {rows: (KEYS, ROWS), dense: ROWS[0], half: (KEYS, -ROWS[::-1])}
        worker.begin().push(updates, examples=1).wait()
        if step == 3:
            worker.assign({rows: (KEYS[:1], ROWS[2:]), dense: ROWS[2]})
    for norm in NORMS:
        worker.begin().push({clipped: [norm]}, examples=1, clip_norm="auto").wait()


def main(archive):
    job = "job"
    run(job, "up", "--shards", 1, "--replicas", 1, "--mode", "lockstep")
    try:
        with paceline.connect(job, name="w") as worker:
            train(worker)
        Path("expected.json").write_text(json.dumps(weights(job)))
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
