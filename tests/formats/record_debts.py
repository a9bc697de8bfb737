"""Stores passes over Delta tables as 0.9.0 left them, some awaiting deleted rows, with the tables.

    python tests/formats/record_debts.py tests/formats/debts-0.9.0.tar.xz

Run it with 0.9.0 and deltalake installed. tests/python/test_stored_deletes.py goes on with them.
"""

import os
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from record_passes import ROOT

import paceline
from paceline._files import delta, survey


def append_day(name, day):
    rows = pa.table({"id": range(10 * day, 10 * day + 10), "day": [day] * 10})
    write_deltalake(name, rows, mode="append", partition_by=["day"])


def train_days(job, name, **options):
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.TablePass(name, ROOT / name, 10, **options), timeout=60)
        ids = []
        for step, batch in loop:
            ids += batch["id"].to_pylist()
            step.push()
        return ids


def take_in_two_files(job, name):
    """The pass's cursor then stands amid its first version."""
    advance = survey.Survey.advance

    def once(*arguments):
        advance(*arguments)
        raise InterruptedError

    with (
        patch.object(delta, "_FILES_AN_ADVANCE", 2),
        patch.object(survey.Survey, "advance", once),
        suppress(InterruptedError),
    ):
        train_days(job, name)


def record(job):
    for name, deleted in ("thinned", "id = 3"), ("emptied", "day = 0"), ("refilled", "day = 0"):
        for day in 0, 1:
            append_day(name, day)
        train_days(job, name)
        DeltaTable(name).delete(deleted)
        if name == "refilled":
            append_day(name, 0)
        train_days(job, name)
    for day in 11, 10, 9, 8:
        append_day("amid", day)
    take_in_two_files(job, "amid")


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
