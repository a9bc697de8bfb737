"""Passes over Delta tables that 0.8.0 and 0.9.0 began.

See record_deletes.py and record_debts.py in tests/formats.
"""

import subprocess
import sys
from pathlib import Path

import pytest
from deltalake import DeltaTable

import paceline

FORMATS = Path(__file__).parents[1] / "formats"
sys.path.append(str(FORMATS))

from record_debts import append_day, train_days  # noqa: E402
from record_deletes import append, clean_log, train_table  # noqa: E402

AWAITS_ROWS = "may lack deleted rows.*skip_through=N.*skip_changes=True"


@pytest.fixture
def restore(up, tmp_path, monkeypatch):
    def job_of(archive):
        (folder := tmp_path / "stored").mkdir()
        monkeypatch.chdir(folder)
        subprocess.run(["tar", "-xf", FORMATS / f"{archive}.tar.xz"], check=True)
        cluster = up(shards=1, replicas=1)
        paceline.restore("checkpoint", cluster.job)
        return cluster.job

    return job_of


def test_a_pass_of_0_8_0_stops_if_its_table_lacks_rows_that_it_trained(restore):
    job = restore("deletes-0.8.0")
    assert train_table(job, "owed") == []
    clean_log("owed")
    for name in "owed", "half-refilled", "compacted":
        append(name, 140, 150)
        with pytest.raises(ValueError, match=AWAITS_ROWS):
            train_days(job, name, shuffle=7)
        assert sorted(train_days(job, name, shuffle=7, skip_changes=True)) == list(range(140, 150))
    append("begun-later", 0, 40)
    assert train_table(job, "begun-later") == list(range(40))


def test_a_pass_of_0_9_0_that_awaits_deleted_rows_stops_until_it_is_told(restore):
    job = restore("debts-0.9.0")
    for name, backfills in ("thinned", False), ("emptied", True):
        assert train_days(job, name) == []
        if backfills:
            append_day(name, 0)
        through = DeltaTable(name).version()
        append_day(name, 2)
        with pytest.raises(ValueError, match=AWAITS_ROWS):
            train_days(job, name)
        assert train_days(job, name, skip_through=through) == list(range(20, 30))
        append_day(name, 3)
        assert train_days(job, name) == list(range(30, 40))
    append_day("refilled", 2)
    assert train_days(job, "refilled") == list(range(20, 30))


def test_a_version_that_0_9_0_began_keeps_its_order(restore):
    job = restore("debts-0.9.0")
    assert train_days(job, "amid") == [10 * day + n for day in (11, 10, 9, 8) for n in range(10)]
