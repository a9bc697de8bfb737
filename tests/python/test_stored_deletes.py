"""A pass learns of the deletes that release 0.8.0 saw. See tests/formats/record_deletes.py."""

import subprocess
import sys
from pathlib import Path

import pytest

import paceline

FORMATS = Path(__file__).parents[1] / "formats"
sys.path.append(str(FORMATS))

from record_deletes import append, clean_log, train_table  # noqa: E402


@pytest.fixture
def job(up, tmp_path, monkeypatch):
    (folder := tmp_path / "stored").mkdir()
    monkeypatch.chdir(folder)
    subprocess.run(["tar", "-xf", FORMATS / "deletes-0.8.0.tar.xz"], check=True)
    cluster = up(shards=1, replicas=1)
    paceline.restore("checkpoint", cluster.job)
    return cluster.job


def test_a_backfill_is_set_aside_until_the_deleted_rows_are_back(job):
    for name, first in ("owed", 0), ("half-refilled", 20), ("compacted", 0):
        append(name, 140, 150)
        append(name, first, 40)
        append(name, -10, 50)  # Its range proves nothing, but no row is owed by then.
        assert train_table(job, name) == [*range(-10, 50), *range(140, 150)], name


def test_rows_that_are_back_or_were_never_trained_hold_up_no_append(job):
    for name in "refilled", "begun-later":
        append(name, 0, 40)
        assert train_table(job, name) == list(range(40)), name


def test_the_first_loop_saves_what_it_finds_in_the_log(job):
    assert train_table(job, "owed") == []
    clean_log("owed")
    append("owed", 0, 40)
    assert train_table(job, "owed") == []


def test_a_pass_goes_on_though_the_delete_has_left_the_log(job):
    clean_log("owed")
    append("owed", 140, 150)
    assert train_table(job, "owed") == list(range(140, 150))
