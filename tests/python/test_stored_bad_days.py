"""Passes and exclusions as releases stored them. See tests/formats/record_bad_days.py."""

import os
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest
from data_files import warnings
from test_formats import FORMATS, in_turn, renew, story

import paceline

from record_bad_days import DAILY, HERE, train  # isort: skip


def unpack(release, folder, monkeypatch):
    folder.mkdir()
    monkeypatch.chdir(folder)
    subprocess.run(["tar", "-xf", FORMATS / f"bad-days-{release}.tar.xz"], check=True)


def assert_day_1_stays_out_when_moved(job):
    for name in "parquet", "text":
        os.renames(f"{name}/day=1", f"{name}/bad/day=1")
    os.rename("table", "elsewhere")
    for name, place in zip(DAILY, ["parquet", "text", "elsewhere"], strict=True):
        assert train(job, name, place) == [2]
    assert "now gone" not in story.run(job, "events")
    with pytest.raises(ValueError, match=r"day=1, which pass '.*' excludes"):
        paceline.restore("late", job, replace=True)


def test_a_day_that_0_9_0_trained_is_excluded(up, tmp_path, monkeypatch):
    unpack("0.9.0", tmp_path / "stored", monkeypatch)
    job = up(patient=True, shards=1, replicas=1).job
    paceline.restore("late", job)
    for name in DAILY:
        with pytest.raises(ValueError, match="none of the latest files"):
            paceline.exclude(name, HERE / "other" / "day=1", job)
        paceline.exclude(name, HERE / name / "day=1", job)
    paceline.restore("early", job, replace=True)
    assert_day_1_stays_out_when_moved(job)


@pytest.fixture
def job(tmp_path, monkeypatch):
    unpack("0.10.0", tmp_path / "stored", monkeypatch)
    renew(Path("job/etcd-tls"), Path("job/etcd-tls"))
    yield from in_turn(Path("job").absolute())


def test_a_job_of_0_10_0_keeps_its_exclusions_and_trains_no_file_again(job):
    story.run(job, "up")
    assert train(job, "linked", "store/../current") == []
    os.renames("moved/state=new/day=1", "moved/state=done/day=1")
    assert train(job, "moved", columns=["id", "day"]) == []
    said = warnings(SimpleNamespace(job=job))
    assert ["done/day=0" in said, "done/day=1" in said] == [False, True]
    assert_day_1_stays_out_when_moved(job)
