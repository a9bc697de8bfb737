"""The job tells a file from its lookalikes, and a new table from one that was written again."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import batches, trained, warnings, write_table

import paceline
from paceline._files import digests
from paceline._files.data_file import DataFile, mark_of
from paceline._files.digests import Digests

ROWS = 20_000
BATCH = 5_000


def write(path, middle, time):
    """Returns its ids. Only one depends on `middle`, which is a digit."""
    ids = [*range(ROWS // 2), middle, *range(ROWS // 2, ROWS)]
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".parquet":
        pq.write_table(pa.table({"id": ids}), path, compression="none", use_dictionary=False)
    else:
        path.write_text("".join(f"{id}\n" for id in ids))
    os.utime(path, (time, time))
    return ids


@pytest.fixture
def hashed(monkeypatch):
    """The names of the files that are read whole."""
    names = []
    monkeypatch.setattr(digests, "_BYTES_HASHED_AT_ONCE", 0)

    def whole(file, *arguments, whole=DataFile.whole):
        names.append(file.path.name)
        return whole(file, *arguments)

    monkeypatch.setattr(DataFile, "whole", whole)
    return names


@pytest.mark.parametrize("shares", ["name", "time", "both"])
def test_a_lookalike_of_a_deleted_file_is_trained(up, tmp_path, shares):
    cluster, folder, marks = up(), tmp_path / "data", set()
    for day in 1, 2, 3:
        path = folder / str(day) / (f"{'xyz'[day - 1]}.csv" if shares == "time" else "a.csv")
        ids = write(path, day, day if shares == "name" else 0)
        marks.add(mark_of(path, path.stat().st_size))
        assert trained(cluster, "p", folder, BATCH) == ids
        os.utime(path, (9 + day, 9 + day))
        assert trained(cluster, "p", folder, BATCH) == []
        path.unlink()
    assert len(marks) == 1
    assert not warnings(cluster)


def test_a_lookalike_may_be_listed_before_the_first(up, tmp_path):
    cluster, folder = up(), tmp_path / "data"
    for day in 2, 1:
        ids = write(folder / str(day) / "a.csv", day, day)
        assert trained(cluster, "p", folder, BATCH) == ids
    assert trained(cluster, "p", folder, BATCH) == []


@pytest.mark.parametrize(
    ("kind", "cause"), [("csv", "has changed since"), ("parquet", "begins with the rows")]
)
def test_an_edit_in_the_middle_is_named(up, tmp_path, kind, cause):
    cluster, folder = up(), tmp_path / "data"
    ids = write(folder / f"a.{kind}", 1, 1)
    assert trained(cluster, "p", folder, BATCH) == ids
    ids = write(folder / f"a.{kind}", 2, 2)
    with pytest.raises(ValueError, match=cause):
        trained(cluster, "p", folder, BATCH)
    (folder / f"a.{kind}").rename(folder / f"meant.{kind}")
    assert trained(cluster, "p", folder, BATCH) == ids
    assert not warnings(cluster)


def test_each_lookalike_with_the_same_path_and_time_is_named(up, tmp_path, hashed):
    cluster, path = up(), tmp_path / "data" / "a.csv"
    for day in 1, 2, 3:
        ids = write(path, day, 0)
        if day > 1:
            with pytest.raises(ValueError, match="has changed since"):
                trained(cluster, "p", path.parent, BATCH)
            path = path.rename(path.with_stem(f"meant{day}"))
        assert trained(cluster, "p", path.parent, BATCH) == ids
        path.chmod(0o600)
        assert trained(cluster, "p", path.parent, BATCH) == []
        hashed.clear()
        assert (trained(cluster, "p", path.parent, BATCH), hashed) == ([], [])
        path.unlink()


def test_a_worker_with_the_former_file_does_not_train_it_for_the_lookalike(up, tmp_path):
    cluster, stale, fresh = up(), tmp_path / "stale", tmp_path / "fresh"
    ids = write(stale / "a.csv", 1, 1)
    assert trained(cluster, "p", stale, BATCH) == ids
    ids = write(fresh / "a.csv", 2, 2)
    with cluster.connect("first") as worker:
        next(worker.steps(paceline.FilePass("p", fresh, BATCH)))
    with pytest.raises(ValueError, match="differs in the middle"):
        trained(cluster, "p", stale, BATCH)
    assert trained(cluster, "p", fresh, BATCH) == ids


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_habits_train_nothing_twice_and_cost_one_read(up, tmp_path, hashed, kind):
    cluster, folder = up(), tmp_path / "data"
    path = folder / f"a.{kind}"
    ids = write(path, 1, 1)

    def reads(place=folder):
        hashed.clear()
        assert trained(cluster, "p", place, BATCH) == []
        return len(hashed)

    assert trained(cluster, "p", folder, BATCH) == ids
    assert (len(hashed), reads()) == (1, 0)
    os.utime(path, (2, 2))
    assert (reads(), reads()) == (1, 0)
    path = path.rename(folder / f"b.{kind}")
    assert (reads(), reads()) == (1, 0)
    (folder / "done").mkdir()
    path = path.rename(folder / "done" / path.name)
    assert (reads(), reads()) == (1, 0)
    path.unlink()
    write(path, 1, 3)
    assert (reads(), reads()) == (1, 0)
    write(tmp_path / "local" / path.name, 1, 4)
    assert (reads(tmp_path / "local"), reads(tmp_path / "local")) == (1, 0)
    assert not warnings(cluster)


@pytest.mark.parametrize("mode", ["lockstep", 3])
def test_workers_with_copies_of_their_own_train_each_row_once(up, tmp_path, mode):
    cluster, places = up(mode=mode), [tmp_path / host for host in "abc"]
    for day in 1, 2:
        for time, place in enumerate(places, 10 * day):
            shutil.rmtree(place, ignore_errors=True)
            ids = write(place / str(day) / "a.csv", day, time)
        with ThreadPoolExecutor(3) as pool:
            found = pool.map(lambda place: trained(cluster, "p", place, BATCH), places)
        assert sorted(id for each in found for id in each) == sorted(ids)
    assert not warnings(cluster)


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_hashes_outlast_a_worker_that_leaves_early(up, tmp_path, monkeypatch, kind):
    def start_and_finish(self, file, start=Digests.start):
        start(self, file)
        wait([hashes for *_, hashes in self._started])

    monkeypatch.setattr(Digests, "start", start_and_finish)
    monkeypatch.setattr(digests, "_BYTES_HASHED_AT_ONCE", 0)
    cluster, path = up(), tmp_path / "data" / f"a.{kind}"
    ids = write(path, 1, 1)
    with cluster.connect("early") as worker:
        step, _ = next(worker.steps(paceline.FilePass("p", path.parent, BATCH)))
        step.push().wait()
    assert 0 < len(trained(cluster, "p", path.parent, BATCH)) < len(ids)
    write(path, 2, 2)
    with pytest.raises(ValueError, match=r"has changed since|begins with the rows"):
        trained(cluster, "p", path.parent, BATCH)


def test_the_step_that_begins_a_small_file_saves_its_hash(up, tmp_path):
    cluster, folder = up(), tmp_path / "data"
    ids = write(folder / "1" / "a.csv", 1, 1)
    with cluster.connect("early") as worker:
        step, batch = next(worker.steps(paceline.FilePass("p", folder, 2 * ROWS)))
        step.push().wait()
    assert len(batch) == len(ids)
    shutil.rmtree(folder / "1")
    ids = write(folder / "2" / "a.csv", 2, 2)
    assert trained(cluster, "p", folder, BATCH) == ids


def test_a_growing_log_is_hashed_only_once(up, tmp_path, hashed):
    cluster, log = up(), tmp_path / "data" / "log"
    ids = write(log, 1, 1)
    assert trained(cluster, "p", log, BATCH) == ids
    with log.open("a") as file:
        file.write("5\n")
    os.utime(log, (2, 2))
    assert (trained(cluster, "p", log, BATCH), hashed) == ([5], ["log"])


def test_a_table_that_is_overwritten_with_new_rows_is_trained(up, tmp_path):
    cluster, path = up(), tmp_path / "data" / "today.parquet"
    for ids in range(300), range(300, 600), range(600, 610), [600, *range(610, 620)]:
        write_table(path, list(ids))
        assert trained(cluster, "p", path, 64) == list(ids)
    assert not warnings(cluster)


@pytest.mark.parametrize("rows", [100, 1000])
def test_a_table_that_repeats_trained_rows_is_set_aside(up, tmp_path, rows):
    cluster, folder = up(), tmp_path / "data"
    write_table(folder / "a.parquet", np.arange(rows))
    assert trained(cluster, "p", folder, 64) == list(range(rows))
    shutil.copy(folder / "a.parquet", folder / "copy.parquet")
    write_table(folder / "a.parquet", np.arange(2 * rows), rows_a_group=70)
    write_table(folder / "new.parquet", [-1])
    assert trained(cluster, "p", folder, 64) == [-1]
    assert "a.parquet (begins with the rows of a trained file" in warnings(cluster)
    assert paceline.retire("p", "copy.parquet", cluster.job)["retired"] == "copy.parquet"
    (folder / "a.parquet").rename(folder / "meant.parquet")
    assert trained(cluster, "p", folder, 64) == list(range(2 * rows))
    assert not warnings(cluster)


def test_heads_cover_columns_of_any_type_whichever_are_chosen(up, tmp_path):
    cluster, path = up(), tmp_path / "data" / "a.parquet"
    path.parent.mkdir()

    def write_rows(times):
        count = len(times)
        columns = {
            "id": [7] * count,
            "at": pa.array(times, pa.timestamp("ns", "UTC")),
            "kind": pa.array(["a"] * count).dictionary_encode(),
            "more": [{"x": [float("nan"), None]}] * count,
        }
        pq.write_table(pa.table(columns), path)

    for times in [1, 2], [3, 4]:
        write_rows(times)
        assert len(batches(cluster, "p", path, 8, columns=["id"])[0]) == 2
    write_rows([3, 4, 5])
    with pytest.raises(ValueError, match="begins with the rows"):
        batches(cluster, "p", path, 8, columns=["id"])
