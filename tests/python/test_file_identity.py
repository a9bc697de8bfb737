"""Each example of a file is trained once, whatever a pipeline does with the file."""

import bz2
import gzip
import json
import lzma
import os
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import batches, ids_of, trained, warnings, write_old, write_table

import paceline
from paceline import _native
from paceline._files import text as text_files
from paceline._files.listing import Listing, short


def lines(first, end):
    return "".join(f"{id}\n" for id in range(first, end)).encode()


def write(path, first, end):
    if path.suffix == ".parquet":
        write_table(path, np.arange(first, end), rows_a_group=10)
    else:
        write_old(path, lines(first, end))


def first_batch(cluster, *arguments, **options):
    with cluster.connect("first") as worker:
        step, batch = next(worker.steps(paceline.FilePass(*arguments, **options)))
        step.push()
    return ids_of(batch)


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_links_and_renames_are_not_new_files(up, tmp_path, kind):
    cluster, folder = up(), tmp_path / "data"
    write(folder / f"a.{kind}", 0, 40)
    found = first_batch(cluster, "p", folder, 7, shuffle=0)
    (folder / f"a.{kind}").rename(folder / f"b.{kind}")
    os.link(folder / f"b.{kind}", folder / f"hard.{kind}")
    (folder / f"latest.{kind}").symlink_to(f"b.{kind}")
    (folder / "loop").symlink_to(folder)
    found += trained(cluster, "p", folder, 7, shuffle=0)
    write(folder / f"c.{kind}", 40, 60)
    (folder / f"b.{kind}").unlink()
    (folder / f"latest.{kind}").unlink()
    (folder / f"latest.{kind}").symlink_to(f"c.{kind}")
    found += trained(cluster, "p", folder, 7, shuffle=0)
    assert sorted(found) == list(range(60))


def test_a_file_may_be_renamed_while_it_is_read(up, tmp_path):
    folder, found = tmp_path / "data", []
    write(folder / "0.parquet", 0, 100)
    with up().connect("w") as worker:
        for count, (_, batch) in enumerate(worker.steps(paceline.FilePass("p", folder, 10))):
            found += ids_of(batch)
            (folder / f"{count}.parquet").rename(folder / f"{count + 1}.parquet")
    assert found == list(range(100))


def test_files_that_only_look_alike_are_all_trained(up, tmp_path):
    cluster, folder = up(), tmp_path / "data"
    ends = b"7\n" * 10_000
    for name, middle in ("b", b"1\n"), ("a", b"2\n"):
        write_old(folder / name, ends + middle + ends)
        assert set(trained(cluster, "p", folder, 10_000)) == {7, int(middle)}
    for hour in 1, 2:
        write_old(folder / "hours" / str(hour), b"5\n")
        os.utime(folder / "hours" / str(hour), (hour, hour))
        assert trained(cluster, "p", folder, 8) == [5]
        (folder / "hours" / str(hour)).unlink()


def test_unfinished_copies_are_left_alone(up, tmp_path):
    folder = tmp_path / "data"
    write(folder / "a.csv", 0, 3)
    for suffix in "._COPYING_", ".partial", ".crdownload", ".filepart", "_.gstmp", ".TMP":
        write_old(folder / f"b.csv{suffix}", b"3\n4")
    assert trained(up(), "p", folder, 8) == [0, 1, 2]


@pytest.mark.parametrize("pack", [bytes, gzip.compress, bz2.compress, lzma.compress])
def test_text_that_stalls_and_grows_is_trained_once(up, tmp_path, monkeypatch, pack):
    monkeypatch.setattr(text_files, "_TEXT_PIECE_BYTES", 97)
    monkeypatch.setattr(text_files, "_PACKED_PIECE_BYTES", 97)
    cluster, folder, found = up(), tmp_path / "data", []
    write(folder / "other", 0, 1)
    members = pack(b"id\n" + lines(1000, 1300)), pack(lines(1300, 1500))
    whole, path = b"".join(members), folder / "log"
    for size in 53, 203, len(members[0]), len(members[0]) + 50, len(whole):
        write_old(path, whole[:size])
        path = path.rename(folder / "rotated") if size == len(whole) else path
        found += trained(cluster, "p", folder, 16, header=True, shuffle=0)
    assert sorted(found) == list(range(1000, 1500))
    assert not warnings(cluster)


def test_text_that_was_edited_is_named_and_not_trained_again(up, tmp_path, capfd):
    cluster, folder = up(), tmp_path / "data"
    write(folder / "log", 0, 3)
    assert trained(cluster, "p", folder, 8) == [0, 1, 2]
    write(folder / "log", 1, 5)
    write(folder / "next", 5, 7)
    assert trained(cluster, "p", folder, 8) == [5, 6]
    assert "log, which has changed" in capfd.readouterr().err
    (folder / "log").rename(folder / "meant")
    assert trained(cluster, "p", folder, 8) == [1, 2, 3, 4]
    write(folder / "log", 7, 9)
    assert trained(cluster, "p", folder, 8) == [7, 8]


def test_a_log_may_be_rotated_out_of_the_pass(up, tmp_path):
    cluster, log = up(), tmp_path / "clicks.log"
    for day in range(3):
        write(log, 10 * day, 10 * day + 10)
        assert trained(cluster, "p", log, 8) == list(range(10 * day, 10 * day + 10))
        write_old(tmp_path / f"clicks.log-2027010{day}.gz", gzip.compress(log.read_bytes()))
        log.unlink()


def test_a_log_of_a_few_bytes_may_be_copied_and_truncated(up, tmp_path):
    cluster, folder, found = up(), tmp_path / "data", []
    write(folder / "a.log.1", 0, 2)
    write(folder / "a.log", 2, 4)
    for first in 4, 6, 8:
        found += trained(cluster, "p", folder, 8)
        write_old(folder / f"a.log-{first}.gz", gzip.compress((folder / "a.log.1").read_bytes()))
        write_old(folder / "a.log.1", (folder / "a.log").read_bytes())
        os.utime(folder / "a.log.1", (first, first))
        write(folder / "a.log", first, first + 2)
    assert sorted(found + trained(cluster, "p", folder, 8)) == list(range(10))


def test_a_listing_that_comes_late_brings_no_line_twice(up, tmp_path, monkeypatch):
    cluster, log, late = up(), tmp_path / "data" / "log", []
    write(log, 0, 40)
    (listing := Listing(paceline.FilePass("p", log, 8))).refresh()
    write(log, 0, 80)
    assert trained(cluster, "p", log, 8) == list(range(80))
    with monkeypatch.context() as patch:
        patch.setattr(Listing, "to_c", lambda _, to_c=Listing.to_c: to_c(listing))
        late += trained(cluster, "p", log, 8)
    write(log, 0, 90)
    assert late + trained(cluster, "p", log, 8) == list(range(80, 90))


@pytest.mark.parametrize("suffix", ["", ".gz"])
def test_numbered_twins_are_not_passed_over_as_rotations(up, tmp_path, suffix):
    cluster, folder = up(), tmp_path / "data"
    data = gzip.compress(lines(0, 100)) if suffix else lines(0, 100)
    for number in range(3):
        write_old(path := folder / f"part-{number}{suffix}", data)
        if number > 0:
            assert trained(cluster, "p", folder, 100) == []
            assert f"{path.name} (is a copy of another file" in warnings(cluster)
            path.rename(folder / f"meant-{number}{suffix}")
        assert trained(cluster, "p", folder, 100) == list(range(100))
        assert not warnings(cluster)
    assert trained(cluster, "together", folder, 100) == 3 * list(range(100))


@pytest.mark.parametrize("copy", [shutil.copy, shutil.copy2])
@pytest.mark.parametrize(("kind", "rows"), [("csv", 100), ("csv", 20_000), ("parquet", 100)])
def test_a_copy_is_set_aside_and_may_be_deleted(up, tmp_path, copy, kind, rows):
    cluster, first, twin = up(), tmp_path / "data" / f"a.{kind}", tmp_path / "data" / f"b.{kind}"
    write(first, 0, rows)
    assert trained(cluster, "p", first.parent, 5000) == list(range(rows))
    copy(first, twin)
    assert trained(cluster, "p", first.parent, 5000) == []
    twin.unlink()
    write(first.with_stem("c"), -1, 0)
    assert trained(cluster, "p", first.parent, 5000) == [-1]
    assert twin.name in warnings(cluster)
    paceline.retire("p", twin.name, cluster.job)
    assert not warnings(cluster)


def test_a_rotation_does_not_ask_for_a_copy_to_be_trained(up, tmp_path):
    cluster, folder = up(), tmp_path / "data"
    write(folder / "log.1", 0, 100)
    assert trained(cluster, "p", folder, 100) == list(range(100))
    shutil.copy2(folder / "log.1", folder / "log.2")
    assert trained(cluster, "p", folder, 100) == []
    (folder / "log.2").rename(folder / "log.3")
    (folder / "log.1").rename(folder / "log.2")
    assert trained(cluster, "p", folder, 100) == []


def test_a_compressed_log_may_be_copied_and_truncated(up, tmp_path):
    cluster, log, found = up(), tmp_path / "data" / "log.gz", []
    write_old(log, b"")
    for day, is_idle in enumerate((True, False, True)):
        for first in 300 * day, 300 * day + 100, 300 * day + 200:
            found += trained(cluster, "p", log.parent, 100) if first else []
            write_old(log, log.read_bytes() + gzip.compress(lines(first, first + 100)))
        found += trained(cluster, "p", log.parent, 100) if is_idle else []
        shutil.copy2(log, log.with_name(f"log.{day}.gz"))
        write_old(log, b"")
    assert sorted(found + trained(cluster, "p", log.parent, 100)) == list(range(900))
    assert not warnings(cluster)


@pytest.mark.parametrize("name", ["log.1", "log.1.gz"])
def test_the_first_archive_may_be_replaced_but_not_edited(up, tmp_path, name):
    cluster, path = up(), tmp_path / "data" / name
    pack = gzip.compress if name.endswith("gz") else bytes
    for first, end in (0, 100), (100, 102), (102, 104), (104, 200):
        write_old(path, pack(lines(first, end)))
        assert trained(cluster, "p", path.parent, 100) == list(range(first, end))
    write_old(path, pack(lines(104, 150) + lines(151, 200)))
    with pytest.raises(ValueError, match="has changed since"):
        trained(cluster, "p", path.parent, 100)


def test_a_mirror_may_bring_the_new_log_before_the_rotated_one(up, tmp_path):
    cluster, folder = up(), tmp_path / "data"
    write(folder / "log.1", 0, 100)
    write(folder / "log", 100, 200)
    found = trained(cluster, "p", folder, 100)
    for name, first, end in ("log", 250, 300), ("log.1", 100, 250), ("log.2", 0, 100):
        write(folder / ".coming", first, end)
        (folder / ".coming").rename(folder / name)
        found += trained(cluster, "p", folder, 100)
    assert sorted(found) == list(range(300))
    assert not warnings(cluster)


def test_many_logs_with_one_banner_may_be_archived(up, tmp_path):
    cluster, folder, banner = up(), tmp_path / "data", lines(-40, 0)
    for host in range(40):
        write_old(folder / f"host{host}", banner + lines(host, host + 1))
    assert len(trained(cluster, "p", folder, 1000)) == 40 * 41
    for host in range(40):
        text = (folder / f"host{host}").read_bytes() + lines(100 + host, 101 + host)
        write_old(folder / "archive" / f"{host}.gz", gzip.compress(text))
    for host in range(40):
        (folder / f"host{host}").unlink()
    assert sorted(trained(cluster, "p", folder, 1000)) == list(range(100, 140))


def test_after_a_rollback_a_log_that_lives_on_is_not_called_gone(up, tmp_path, capfd):
    cluster, folder = up(), tmp_path / "data"
    write(folder / "first", -1, 0)
    assert trained(cluster, "p", folder, 100) == [-1]
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    write(folder / "deleted", 1000, 1100)
    for end in 5, 100, 200:
        write(folder / "log", 0, end)
        trained(cluster, "p", folder, 100)
    write_old(folder / "log.1.gz", gzip.compress(lines(0, 300)))
    (folder / "log").unlink()
    (folder / "deleted").unlink()
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    assert trained(cluster, "p", folder, 100) == list(range(300))
    assert "files that are now gone: deleted\n" in capfd.readouterr().err


def test_an_edit_after_an_earlier_length_is_no_growth(up, tmp_path):
    cluster, log = up(), tmp_path / "data" / "log"
    for end in 50, 100:
        write(log, 0, end)
        assert trained(cluster, "p", log, 8) == list(range(end - 50, end))
    write_old(log, lines(0, 70) + lines(71, 110))
    with pytest.raises(ValueError, match="has changed since it was trained"):
        trained(cluster, "p", log, 8)


def test_a_spark_stream_is_read_by_its_log(up, tmp_path):
    folder = tmp_path / "stream"
    write(folder / "day=1" / "a.parquet", 0, 3)
    write(folder / "day=1" / "orphan.parquet", 3, 6)
    entry = json.dumps({"path": "file:///elsewhere/stream/day=1/a.parquet", "action": "add"})
    write_old(folder / "_spark_metadata" / "0", f"v1\n{entry}".encode())
    assert trained(up(), "p", folder, 8) == [0, 1, 2]


def as_release_0_2_0(listing):
    parts = []
    for name, (_, file) in listing.files.items():
        parts.append(_native.Part(name.rsplit(b"/")[-1], sum(file.sizes)))
        if not file.is_table:
            parts.append(_native.Part(short(str(file.path)), 0, file.mark.encode()))
    files = (_native.File * len(parts))(*map(_native.File, parts))
    return _native.Handle("listing_of_files", files, len(parts))


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_a_pass_that_release_0_2_0_began_goes_on(up, tmp_path, monkeypatch, kind):
    cluster, folder = up(), tmp_path / "data"
    with monkeypatch.context() as patch:
        patch.setattr(Listing, "to_c", as_release_0_2_0)
        write(folder / "day=1" / f"a.{kind}", 0, 30)
        found = trained(cluster, "p", folder, 7, shuffle=2)
        write(folder / "day=2" / f"a.{kind}", 30, 60)
        found += first_batch(cluster, "p", folder, 7, shuffle=2)
    found += first_batch(cluster, "p", folder, 7, shuffle=2)
    for day in "day=1", "day=2":
        (folder / day / f"a.{kind}").rename(folder / day / f"b.{kind}")
    assert sorted(found + trained(cluster, "p", folder, 7, shuffle=2)) == list(range(60))


def test_partitions_are_columns_and_tell_equal_files_apart(up, tmp_path):
    cluster, folder = up(), tmp_path / "data"
    table = pa.table({"id": [1, 2, 3, 4], "day": [7, 7, 8, 8], "site": ["a/b", None, "x=y", "1"]})
    pq.write_to_dataset(table, folder, partition_cols=["day", "site"])
    for name, columns in ("all", None), ("some", ["site", "id"]), ("only", ["day"]):
        (batch,) = batches(cluster, name, folder, 8, columns=columns)
        expected = table.select(columns or table.column_names).to_pylist()
        assert sorted(batch.to_pylist(), key=str) == sorted(expected, key=str)
    shutil.copytree(folder / "day=8", folder / "day=6")
    assert batches(cluster, "all", folder, 8)[0]["day"].to_pylist() == [6, 6]


class CleanedDeltaTable:
    """Its log is a checkpoint, and the commits from that one on."""

    def __init__(self, folder):
        self.folder, self._version, self._live = folder, -1, {}
        self._log = folder / "_delta_log"

    def add(self, name, begin, end):
        write(self.folder / name, begin, end)
        self._version += 1
        self._live[name] = {"path": name, "partitionValues": {"day": "7"}}
        text = json.dumps({"add": self._live[name]})
        write_old(self._log / f"{self._version:020}.json", text.encode())

    def clean(self, without=(), tombstones=False, parts=1):
        values = pa.map_(pa.string(), pa.string())
        add = pa.struct([("path", pa.string()), ("partitionValues", values), ("size", pa.int64())])
        schema = pa.schema([("add", add), ("remove", pa.struct([("path", pa.string())]))])
        rows = [{"remove": {"path": name}} for name in without if tombstones]
        self._live = {name: each for name, each in self._live.items() if name not in without}
        rows += [{"add": each} for each in self._live.values()]
        for path in list(self._log.iterdir()):
            if path.name != f"{self._version:020}.json":
                path.unlink()
        for part in range(parts):
            of = f".{part + 1:010}.{parts:010}" if parts > 1 else ""
            table = pa.Table.from_pylist(rows[part::parts], schema)
            pq.write_table(table, self._log / f"{self._version:020}.checkpoint{of}.parquet")


def test_a_delta_table_that_only_adds_is_read_after_its_log_is_cleaned_up(up, tmp_path):
    cluster, table = up(), CleanedDeltaTable(tmp_path / "table")
    table.add("a.parquet", 0, 3)
    assert trained(cluster, "p", table.folder, 2) == [0, 1, 2]
    table.add("b.parquet", 3, 5)
    table.add("c.parquet", 5, 6)
    table.clean(parts=2)
    table.add("d.parquet", 6, 7)
    write(table.folder / "uncommitted.parquet", 7, 9)
    assert trained(cluster, "p", table.folder, 2) == [3, 4, 5, 6]
    assert batches(cluster, "new", table.folder, 8)[0]["day"].to_pylist() == [7] * 7
    next(table.folder.glob("_delta_log/*.parquet")).unlink()
    with pytest.raises(ValueError, match="no checkpoint"):
        trained(cluster, "p", table.folder, 2)


@pytest.mark.parametrize("tombstones", [True, False])
def test_a_compaction_that_was_cleaned_from_a_delta_log_is_refused(up, tmp_path, tombstones):
    cluster, table = up(), CleanedDeltaTable(tmp_path / "table")
    table.add("a.parquet", 0, 3)
    assert trained(cluster, "p", table.folder, 2) == [0, 1, 2]
    table.add("b.parquet", 3, 5)
    table.add("compacted.parquet", 0, 5)
    table.clean(without=["a.parquet", "b.parquet"], tombstones=tombstones)
    with paceline.connect(cluster.job) as worker, pytest.raises(ValueError, match="rewritten"):
        next(iter(worker.steps(paceline.FilePass("p", table.folder, 2))))


def test_a_delta_table_is_read_by_its_log_or_refused(up, tmp_path):
    cluster, folder = up(), tmp_path / "table"

    def commit(version, *actions):
        text = "\n".join(json.dumps({kind: {"path": path}}) for kind, path in actions)
        write_old(folder / "_delta_log" / f"{version:020}.json", text.encode())

    write(folder / "day=1" / "a b.parquet", 0, 3)
    write(folder / "day=1" / "uncommitted.parquet", 3, 6)
    commit(0, ("add", "day=1/a%20b.parquet"))
    assert trained(cluster, "p", folder, 8) == [0, 1, 2]
    commit(1, ("remove", "day=1/a%20b.parquet"), ("add", "day=1/uncommitted.parquet"))
    for place in tmp_path / "tab*", folder, folder / "day=1", f"{folder}/*/*.parquet":
        with pytest.raises(ValueError, match="table is a Delta table whose log has removed"):
            trained(cluster, "p", place, 8)
    assert trained(cluster, "q", [folder / "day=1" / "uncommitted.parquet"], 8) == [3, 4, 5]
