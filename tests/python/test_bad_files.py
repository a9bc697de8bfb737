"""A file that cannot be trained is named, and the others go on."""

import bz2
import gzip
import lzma
import os
import shutil
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import (
    batches,
    first_batch,
    ids_of,
    trained,
    warnings,
    write,
    write_old,
    write_table,
)
from skips import skipping

import paceline
from paceline._files import unpacking


def take_in(cluster, *arguments):
    with cluster.connect("first") as worker:
        next(worker.steps(paceline.FilePass(*arguments)))


@pytest.mark.parametrize("then", ["returns", "is retired"])
def test_a_file_that_is_gone_waits_while_the_rest_go_on(up, tmp_path, capfd, then):
    cluster, folder = up(), tmp_path / "data"
    for first, name in zip((0, 50, 100), "abc", strict=True):
        write_table(folder / f"{name}.parquet", np.arange(first, first + 50))
    take_in(cluster, "p", folder, 8)
    (folder / "b.parquet").rename(tmp_path / "b.parquet")
    assert trained(cluster, "p", folder, 8) == [*range(50), *range(100, 150)]
    assert f"without {folder}/b.parquet, which is gone" in capfd.readouterr().err
    assert "b.parquet (is gone" in warnings(cluster)
    with pytest.raises(ValueError, match=r"set aside no file 'a\.parquet'"):
        paceline.retire("p", "a.parquet", cluster.job)
    if then == "is retired":
        assert paceline.retire("p", "b.parquet", cluster.job)["retired"] == f"{folder}/b.parquet"
    shutil.copy(tmp_path / "b.parquet", folder)
    assert trained(cluster, "p", folder, 8) == list(range(50, 100) if then == "returns" else [])
    assert not warnings(cluster)


@pytest.mark.parametrize("mode", ["lockstep", 3])
def test_workers_may_be_given_different_files(up, tmp_path, mode):
    cluster, folder = up(mode=mode, min_workers=3, patient=True), tmp_path / "data"
    for first in range(0, 900, 300):
        write_table(folder / f"{first}.parquet", np.arange(first, first + 300))
    places = folder, folder / "0.parquet", folder / "600.parquet"
    with ThreadPoolExecutor(3) as pool:
        found = pool.map(lambda place: trained(cluster, "p", place, 10), places)
    assert sorted(np.concatenate(list(found))) == list(range(900))
    assert not warnings(cluster)


@pytest.mark.parametrize("kind", ["parquet", "csv", "gz"])
def test_nothing_of_a_damaged_file_is_trained_until_it_is_mended(up, tmp_path, kind):
    cluster, path = up(), tmp_path / "data" / f"a.{kind}"
    write(path, 0, 3000)
    good = path.read_bytes()
    at = len(good) - 6  # In gzip's checksum.
    if kind == "parquet":
        at = pq.read_metadata(path).row_group(299).column(1).data_page_offset
    write_old(path, good[:at] + b"\xff\xff" + good[at + 2 :])
    columns = ["id"] if kind == "parquet" else None
    with pytest.raises(ValueError, match=f"can train no file: {path}"):
        trained(cluster, "p", path, 999, columns=columns)
    assert f"could not train {path} (" in warnings(cluster)
    with pytest.raises(ValueError, match=r"no file .* to admit"):
        paceline.admit("p", path, cluster.job)
    write_old(path, good)
    assert trained(cluster, "p", path, 999, columns=columns) == list(range(3000))
    assert not warnings(cluster)


def test_the_warning_of_a_damaged_file_goes_with_it_or_is_retired(up, tmp_path, capfd):
    cluster, folder = up(), tmp_path / "data"
    write(folder / "good.csv", 0, 2)
    for name in "deleted", "retired":
        write_old(folder / name, b"\xff\n")
    assert trained(cluster, "p", folder, 8) == [0, 1]
    (folder / "deleted").unlink()
    paceline.retire("p", "retired", cluster.job)
    capfd.readouterr()
    assert trained(cluster, "p", folder, 8) == []
    assert not warnings(cluster)
    assert "goes on without" not in capfd.readouterr().err


def test_a_file_that_is_damaged_while_it_is_trained_goes_on_from_a_good_copy(up, tmp_path):
    cluster, folder = up(), tmp_path / "data"
    write(folder / "a.parquet", 0, 100)
    write(folder / "b.parquet", 100, 110)
    good = (folder / "a.parquet").read_bytes()
    found = first_batch(cluster, "p", folder, 10)
    write_old(folder / "a.parquet", good[:-9] + b"?" + good[-8:])
    assert trained(cluster, "p", folder, 10) == list(range(100, 110))
    assert "a.parquet (has changed since the pass took it in" in warnings(cluster)
    write_old(folder / "a.parquet", good)
    assert found + trained(cluster, "p", folder, 10) == list(range(100))


@pytest.mark.parametrize("while_it_trains", [False, True])
def test_rows_that_replace_a_half_trained_files_are_not_taken_for_its_own(
    up, tmp_path, while_it_trains
):
    """The new file has the same size and time."""
    cluster, path = up(), tmp_path / "data" / "a.parquet"

    def put(first):
        write_old(path, b"")
        pq.write_table(pa.table({"id": range(first, first + 100)}), path, 10, compression=None)
        os.utime(path, (0, 0))

    put(100)
    found = first_batch(cluster, "p", path, 10)
    with cluster.connect("w") as worker, suppress(paceline.InvalidArgument):
        if not while_it_trains:
            put(200)
        for _, batch in skipping(worker.steps(paceline.FilePass("p", path, 10))):
            found += ids_of(batch)
            put(200)
    assert max(found) < 150
    put(100)
    assert found + trained(cluster, "p", path, 10) == list(range(100, 200))


def test_strays_and_unfinished_files_are_named_and_taken_once_whole(up, tmp_path, capfd):
    cluster, folder = up(), tmp_path / "data"
    write_table(folder / "a.parquet", np.arange(10))
    write_table(folder / "open.parquet", np.arange(10, 20))
    whole = (folder / "open.parquet").read_bytes()
    write_old(folder / "open.parquet", whole[:-9])
    write_old(folder / "empty.parquet", b"")
    write_old(folder / "README", b"Clicks.\n")
    assert trained(cluster, "p", folder, 8) == list(range(10))
    said = capfd.readouterr().err
    assert "README, which is not Parquet" in said
    assert "open.parquet, which is not a whole Parquet file" in said
    write_old(folder / "open.parquet", whole)
    assert trained(cluster, "p", folder, 8) == list(range(10, 20))


@pytest.mark.parametrize("pack", [gzip.compress, bz2.compress, lzma.compress])
def test_a_damaged_second_stream_is_named(up, tmp_path, pack):
    cluster, path = up(), tmp_path / "data" / "a"
    first, second = pack(b"1\n2\n"), pack(b"3\n4\n")
    zeros, block = bytes(len(second)), bytes(512 - len(first))
    for damaged in b"??" + second[2:], zeros, second[:1], zeros + second, block, block + second:
        write_old(path, first + damaged)
        with pytest.raises(ValueError, match=r"/a (cannot be unpacked|is cut short)"):
            trained(cluster, "p", path, 8)
    write_old(path, first + second + bytes(16))
    assert trained(cluster, "p", path, 8) == [1, 2, 3, 4]
    assert not warnings(cluster)


def test_retire_refuses_a_name_that_fits_two_files(up, tmp_path):
    cluster, folder = up(), tmp_path / "data"
    for day in "1", "2":
        write_old(folder / day / "a.csv", b"\xff" + day.encode() + b"\n")
    write_old(folder / "good.csv", b"1\n")
    assert trained(cluster, "p", folder, 8) == [1]
    with pytest.raises(ValueError, match="has named 2 files that fit"):
        paceline.retire("p", "a.csv", cluster.job)
    assert paceline.retire("p", "1/a.csv", cluster.job)["retired"] == f"{folder}/1/a.csv"
    with pytest.raises(ValueError, match="set aside no file"):
        paceline.retire("p", folder / "1" / "a.csv", cluster.job)
    assert "a.csv" in warnings(cluster)


@pytest.mark.parametrize(("unit", "cause"), [(b"aa", "line of over"), (b"1\n", "cut short")])
def test_unpacking_is_bounded(up, tmp_path, unit, cause):
    cluster = up()
    write_old(tmp_path / "a.gz", (gzip.compress(unit * (4 << 20)) * 20)[:-1])
    tracemalloc.start()
    try:
        with pytest.raises(ValueError, match=cause):
            trained(cluster, "p", tmp_path / "a.gz", 8)
        assert tracemalloc.get_traced_memory()[1] < 64 << 20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("pack", [gzip.compress, bz2.compress, lzma.compress])
def test_unpacking_in_small_blocks_loses_nothing(up, tmp_path, monkeypatch, pack):
    monkeypatch.setattr(unpacking, "_UNPACK_BYTES", 7)
    write_old(tmp_path / "a", pack(b"1\n" * 700) + pack(b"") + pack(b"2\n" * 701))
    assert trained(up(), "p", tmp_path / "a", 2000) == [1] * 700 + [2] * 701


def columns_of(day):
    words = [f"{day}-{row}" for row in range(100)]
    codes = pa.DictionaryArray.from_arrays(pa.array(range(100), pa.int8()), words)
    columns = {
        "id": np.arange(100 * day, 100 * day + 100, dtype=np.int64 if day else np.int32),
        "categories": codes,
        "nested": pa.StructArray.from_arrays([codes], ["code"]),
        "lists": pa.ListArray.from_arrays(list(range(101)), codes),
        "once_categories": words if day else codes,
        "once_null": words if day else pa.nulls(100),
    }
    if int(pa.__version__.split(".")[0]) >= 21:  # Earlier ones cannot write views.
        columns["views"] = pa.array(words, pa.string_view())
        pairs = [[("key", word)] for word in words]
        columns["maps"] = pa.array(pairs, pa.map_(pa.string(), pa.string_view()))
    return columns


@pytest.mark.parametrize("shuffle", [None, 0])
def test_types_may_differ_between_files(up, tmp_path, shuffle):
    (folder := tmp_path / "data").mkdir()
    tables = [pa.table(columns_of(day)) for day in range(2)]
    for day, table in enumerate(tables):
        pq.write_table(table, folder / f"{day}.parquet")
    found = batches(up(), "p", folder, 64, shuffle=shuffle)
    assert list(map(len, found)) == [64, 64, 64, 8]
    rows = sorted((row for batch in found for row in batch.to_pylist()), key=lambda row: row["id"])
    assert rows == tables[0].to_pylist() + tables[1].to_pylist()


def test_columns_may_come_and_change_beyond_joining(up, tmp_path):
    (folder := tmp_path / "data").mkdir()
    for id, more in enumerate(({}, {"new": ["x"]}, {"new": [["y"]]})):
        pq.write_table(pa.table({"id": [id], **more}), folder / f"{id}.parquet")
    found = batches(up(), "p", folder, 8, columns=["id", "new"])
    assert [new for batch in found for new in batch["new"].to_pylist()] == [None, "x", ["y"]]


def test_a_rollback_names_the_files_that_it_can_no_longer_train(up, tmp_path, capfd):
    cluster, folder = up(), tmp_path / "data"
    for hour in range(3):
        write_table(folder / f"{hour}.parquet", [hour])
        assert trained(cluster, "p", folder, 8) == [hour]
        if hour == 0:
            paceline.checkpoint(tmp_path / "saved", cluster.job)
    (folder / "1.parquet").unlink()
    report = paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    assert report["undone_files"] == {"p": ["1.parquet", "2.parquet"]}
    assert list(map(ids_of, batches(cluster, "p", folder, 8))) == [[2]]
    assert "files that are now gone: 1.parquet\n" in capfd.readouterr().err
