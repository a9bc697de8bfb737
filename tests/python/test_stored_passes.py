"""Passes over files that release 0.7.0 stored go on. See tests/formats/record_passes.py."""

import gzip
import itertools
import json
import lzma
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import events, warnings
from deltalake import DeltaTable, write_deltalake

import paceline
from paceline._files.former import former_traces

FORMATS = Path(__file__).parents[1] / "formats"
sys.path.append(str(FORMATS))

from record_passes import put, table, text, train  # noqa: E402


class Stored:
    def __init__(self, cluster):
        self.cluster = cluster
        expected = json.loads(Path("expected.json").read_text())
        self.trained, self.rest = expected["trained"], expected["rest"]

    def train(self, name, steps=None):
        kind = paceline.TablePass if name.startswith("delta") else paceline.FilePass
        return train(self.cluster.job, name, steps, kind)

    def warnings(self, name):
        said = self.cluster.status()["warnings"]
        return "".join(each for each in said if each.startswith(f"pass '{name}'"))


@pytest.fixture
def stored(up, tmp_path, monkeypatch):
    (folder := tmp_path / "stored").mkdir()
    monkeypatch.chdir(folder)
    # Or a copy may get the recorded time of its original, and be known by that.
    monkeypatch.setattr("record_passes.TIMES", itertools.count(1_710_000_000))
    subprocess.run(["tar", "-xf", FORMATS / "passes-0.7.0.tar.xz"], check=True)
    cluster = up(shards=1, replicas=1)
    paceline.restore("checkpoint", cluster.job)
    return Stored(cluster)


def add_rows(name):
    if name.startswith("delta"):
        write_deltalake(name, pa.table({"id": [-1], "zip": ["2"]}), mode="append")
    else:
        put(f"{name}/new", table(-1, 0) if name.startswith("parquet") else text(-1, 0))


@pytest.mark.parametrize("kind", ["text", "packed", "parquet", "delta"])
def test_a_pass_goes_on_with_the_rows_that_0_7_0_would_have_trained_next(stored, kind):
    finished, half = f"{kind}-finished", f"{kind}-half"
    assert stored.train(finished) == []
    assert stored.train(half, 2) + stored.train(half) == stored.rest[half]
    assert sorted(stored.trained[half] + stored.rest[half]) == list(range(1200))
    for name in finished, half:
        add_rows(name)
        assert stored.train(name) == [-1]
        assert not stored.warnings(name)


@pytest.mark.parametrize("kind", ["text", "packed", "parquet"])
def test_its_files_may_have_been_renamed_or_fetched_again(stored, kind):
    for name in f"{kind}-finished", f"{kind}-half":
        renamed, *others = sorted(each for each in Path(name).rglob("*") if each.is_file())
        renamed.rename(renamed.with_stem("renamed"))
        for each in others:
            os.utime(each, (0, 0))
        assert stored.train(name) == stored.rest.get(name, [])
        shutil.copy(others[0], copy := others[0].with_stem("copy"))
        os.utime(copy, (1, 1))
        assert stored.train(name) == []


@pytest.mark.parametrize("state", ["finished", "half"])
def test_a_copy_that_is_read_before_its_original_is_not_trained(stored, state):
    """Of the copies, some come earlier in the shuffled order. No whole hash was saved."""
    name = f"small-{state}"
    for copy in range(8):
        put(f"{name}/copy{copy}.parquet", Path(name, "a.parquet").read_bytes())
        os.utime(f"{name}/copy{copy}.parquet", (0, 0))
    assert stored.train(name) == stored.rest.get(name, [])


def test_a_file_whose_whole_hash_was_saved_is_known_under_any_name_and_time(stored):
    for name in "parquet-finished", "parquet-half":
        for path in list(Path(name).glob("*/part.parquet")):
            day = int(path.parent.name.removeprefix("day="))
            if any(id // 400 == day for id in stored.trained[name]):  # Its hash was saved then.
                put(path.with_stem("archived"), path.read_bytes())
                os.utime(path.with_stem("archived"), (0, 0))
                path.unlink()
        assert stored.train(name) == stored.rest.get(name, [])


def test_a_small_file_is_known_though_it_got_a_new_name_and_time_before_the_upgrade(stored):
    for name in "small-finished", "small-half":
        os.utime(Path(name, "a.parquet").rename(f"{name}/b.parquet"), (0, 0))
        put(f"{name}/new.parquet", table(100, 200))
        assert sorted(stored.train(name)) == list(range(100, 200))
        assert "b.parquet (looks like a file that the pass had" in stored.warnings(name)
    for name in "text-finished", "text-half", "packed-finished", "packed-half":
        (small,) = Path(name).glob("b.*")
        os.utime(small.rename(small.with_stem("c")), (0, 0))
        assert stored.train(name) == stored.rest.get(name, [])
        assert not stored.warnings(name)


@pytest.mark.parametrize("comes_late", [False, True])
def test_a_file_that_was_packed_anew_before_it_was_read_is_not_trained(stored, comes_late):
    for path, repack in [
        (Path("text-finished/a.txt"), gzip.compress),
        (Path("packed-finished/b.xz"), lzma.decompress),
        (Path("small-finished/a.parquet"), bytes),
    ]:
        name, data = path.parent.name, repack(path.read_bytes())
        path.unlink()
        if comes_late:
            put(f"{name}/new", table(-1, 0) if path.suffix == ".parquet" else text(-1, 0))
            assert stored.train(name) == [-1]
        put(f"{name}/again", data)
        assert stored.train(name) == []
        assert "/again (" in stored.warnings(name)


def test_first_rows_are_hashed_as_0_7_0_did_with_any_choice_of_folders(tmp_path):
    (folder := tmp_path / "site=a" / "run=2" / "day=1").mkdir(parents=True)
    rows = pa.table({"id": range(300), "at": pa.array(range(300), pa.timestamp("ns"))})
    pq.write_table(rows, folder / "a.parquet")
    names = former_traces(folder / "a.parquet", 300, lambda: None)
    with_site_and_day = 0x0910E37F1BD61843
    assert with_site_and_day in [int(name[1:17], 16) | 2 for name in names]


@pytest.mark.parametrize("name", ["gone", "damaged-middle", "damaged-start", "damaged-text"])
def test_a_good_copy_brings_just_what_was_set_aside(stored, name):
    assert stored.train(name) == []
    assert "could not train" in stored.warnings(name)
    put(
        f"{name}/a.{'txt' if name.endswith('text') else 'parquet'}",
        Path("spare", name).read_bytes(),
    )
    rest = stored.train(name)
    assert rest
    rows = {"gone": 400, "damaged-text": 1000}.get(name, 500)
    assert sorted(stored.trained[name] + rest) == list(range(rows))
    assert not stored.warnings(name)


def test_what_was_set_aside_can_be_retired_before_any_worker_has_come(stored):
    assert paceline.retire("gone", "a.parquet", stored.cluster.job)["retired"] == "a.parquet"
    assert not stored.warnings("gone")
    shutil.move("spare/gone", "gone/a.parquet")
    assert stored.train("gone") == []


def test_a_copy_stays_aside_until_it_is_admitted(stored):
    assert stored.train("copy") == []
    assert "b.txt" in stored.warnings("copy")
    paceline.admit("copy", "b.txt", stored.cluster.job)
    assert sorted(stored.train("copy")) == list(range(100))


def test_the_half_trained_growth_of_a_log_goes_on(stored):
    assert sorted(stored.trained["log"] + stored.train("log")) == list(range(400))
    assert not stored.warnings("log")


def test_a_half_trained_log_is_set_aside_if_its_start_is_in_doubt(stored, monkeypatch):
    monkeypatch.setattr("paceline._files.kin.start_of_growth", lambda *_: 0)
    assert stored.train("log") == []
    assert "log (was half trained before the upgrade" in stored.warnings("log")


def test_a_file_that_changed_before_the_upgrade_is_set_aside(stored):
    put("text-finished/old/b.gz", gzip.compress(text(1000, 1300)))
    Path("text-finished/b.txt").unlink()
    put("text-finished/a.txt", text(0, 500, 9000) + text(1500, 1501, 8999) + text(501, 1000, 9000))
    put("parquet-finished/day=1/part.parquet", table(300, 900))
    assert stored.train("text-finished") == stored.train("parquet-finished") == []
    for said in "b.gz (begins as another", "a.txt (differs from", "day=1/part.parquet (differs":
        assert said in warnings(stored.cluster)
    assert "b.gz, which begins as another" in events(stored.cluster)


def test_a_delta_table_whose_files_were_rewritten_before_the_upgrade_is_refused(stored):
    DeltaTable("delta-finished").optimize.compact()
    for _ in range(2):
        with pytest.raises(ValueError, match="cannot tell which rows were rewritten"):
            stored.train("delta-finished")
    assert stored.train("delta-half", 1)
    DeltaTable("delta-half").optimize.compact()
    assert stored.train("delta-half") == stored.rest["delta-half"][50:]
