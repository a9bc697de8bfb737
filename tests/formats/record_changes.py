"""Stores a job whose log has the rounds that ledger rules 12 would run otherwise.

    unshare --uts sh -c 'hostname recorder &&
        python tests/formats/record_changes.py tests/formats/changes-0.10.0.tar.xz'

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

SGD = paceline.SGD(lr=1)
CLIPPED = paceline.SGD(lr=1, clip=0.25)


def push(worker, table, keys):
    keys = np.asarray(keys)
    return worker.begin().push({table: (keys, -np.ones((len(keys), 1)))}, examples=1)


def change_an_expiry(job, worker):
    """That makes all rows as young as the hot ones."""
    worker.sparse("bounded", 1, optimizer=SGD, expire_after=1000)
    for keys in [range(40)] * 2 + [range(36, 40)] * 5:
        push(worker, "bounded", keys).wait(60)
    paceline.set_table("bounded", job, expire_after=None, max_rows=10)


def clamp_a_resting_average(job, worker):
    worker.dense("resting", 4, optimizer=SGD, average=0.9)
    for _ in range(20):
        worker.begin().push({"resting": [-1, -1, 1, 1]}, examples=1).wait(60)
    for _ in range(5):
        push(worker, "bounded", [0]).wait(60)
    paceline.set_table("resting", job, clamp=(None, 19))


def change_optimizers(job, worker):
    """The clip stays, and so does the rate of `paceline lr`."""
    for optimizer in SGD, CLIPPED, SGD:
        worker.sparse("clipped", 1, optimizer=optimizer, replace_optimizer="keep_state")
    worker.sparse("rated", 1, optimizer=SGD)
    run(job, "lr", 0.5, "--table", "rated")
    paceline.set_table("rated", job, optimizer=SGD)
    for name in ["clipped", "rated"] * 3:
        push(worker, name, [0]).wait(60)


def push_twice_in_a_round(job):
    """The key that both push to is on trial all the same."""
    with paceline.connect(job, "a") as a, paceline.connect(job, "b") as b:
        a.sparse("trials", 1, optimizer=paceline.Adagrad(lr=1), max_rows=16)
        for keys in [range(12)] * 2, [range(12)] * 2, ([*range(20, 40), 99], [*range(40, 60), 99]):
            for ticket in [push(*it) for it in zip((a, b), ["trials"] * 2, keys, strict=True)]:
                ticket.wait(60)


def end_alone_in_lockstep(job):
    """Its steps then weigh as whole clocks."""
    paceline.set_mode("async", job)
    with paceline.connect(job, "late", workers=4) as late:
        late.sparse("weighed", 1, optimizer=SGD, reduce="mean", age_aware=False)
        for key in range(12):
            if key == 4:
                paceline.set_mode("lockstep", job)
            push(late, "weighed", [key]).wait(60)


def contents(job):
    with paceline.observe(job) as observer, observer.snapshot() as version:
        found = {"average": version.read({"resting": None}, averaged=True)["resting"].tolist()}
        for name, table in observer.tables().items():
            keys = np.sort(version.keys(name)) if table.dim else None
            weights = version.read({name: keys})[name].ravel().tolist()
            found[name] = [str(table.optimizer), None if keys is None else keys.tolist(), weights]
        return found


def main(archive):
    job = "job"
    run(job, "up", "--shards", 2, "--replicas", 1, "--mode", "lockstep")
    try:
        with paceline.connect(job, "w") as worker:
            change_an_expiry(job, worker)
            clamp_a_resting_average(job, worker)
            change_optimizers(job, worker)
        push_twice_in_a_round(job)
        end_alone_in_lockstep(job)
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
