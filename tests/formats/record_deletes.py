"""Stores passes over Delta tables with deleted rows as 0.8.0 left them, with the tables.

    python tests/formats/record_deletes.py tests/formats/deletes-0.8.0.tar.xz

Run it with 0.8.0 and deltalake installed. tests/python/test_stored_deletes.py goes on with them.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from record_passes import train

import paceline


def append(name, first, end):
    write_deltalake(name, pa.table({"id": range(first, end)}), mode="append")


def clean_log(name):
    DeltaTable(name).create_checkpoint()
    for commit in sorted(Path(name, "_delta_log").glob("*.json"))[:-1]:
        commit.unlink()


def train_table(job, name):
    return sorted(train(job, name, kind=paceline.TablePass))


def record(job):
    """Each table loses the first 40 of its 100 rows, and later gains those from 100 to 139."""
    for name in "owed", "half-refilled", "refilled", "compacted", "begun-later":
        append(name, 0, 100)
        if name != "begun-later":
            train_table(job, name)
        DeltaTable(name).delete("id < 40")
        train_table(job, name)
        append(name, 100, 140)
        if name.endswith("refilled"):
            append(name, 0, 40 if name == "refilled" else 20)
        if name == "compacted":
            DeltaTable(name).optimize.compact()
        train_table(job, name)


def main(archive):
    with paceline.local_cluster(shards=1, replicas=1) as job:
        record(job)
        paceline.checkpoint("checkpoint", job)
    anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
    subprocess.run(["tar", *anonymous, "-I", "xz -9", "-cf", archive, "."], check=True)


if __name__ == "__main__":
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main(target)
