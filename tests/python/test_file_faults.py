"""A read that fails, or meets a change, is no verdict on a file."""

import errno
import gzip
import os
import threading
import time
from datetime import datetime
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import batches, first_batch, ids_of, lines, trained, warnings, write
from skips import skipping

import paceline
from paceline._files import parquet, reading, resting, supply


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def cluster(up):
    return up(shards=1, replicas=1)


def test_a_file_that_shrinks_as_it_is_opened_is_named(cluster, folder, monkeypatch):
    write(folder / "a.parquet", 0, 30)
    write(folder / "b.parquet", 30, 35)
    assert first_batch(cluster, "p", folder, 10) == list(range(10))
    footer_of = parquet.footer_of

    def overwritten(path):
        monkeypatch.setattr(parquet, "footer_of", footer_of)
        write(path, 100, 103)
        return footer_of(path)

    monkeypatch.setattr(parquet, "footer_of", overwritten)
    assert trained(cluster, "p", folder, 10) == list(range(30, 35))
    assert "a.parquet (has changed" in warnings(cluster)


def test_a_waiting_loop_reads_again_after_an_error_of_the_disk(cluster, folder, monkeypatch):
    write(folder / "a.csv", 0, 3)
    summarize = reading.summarize_text

    def failing_once(*_):
        monkeypatch.setattr(reading, "summarize_text", summarize)
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(reading, "summarize_text", failing_once)
    assert first_batch(cluster, "p", folder, 8, wait=50) == [0, 1, 2]
    assert not warnings(cluster)


def test_the_first_stream_of_compressed_text_is_not_taken_for_all(cluster, folder, monkeypatch):
    folder.mkdir()
    (folder / "a.gz").write_bytes(gzip.compress(lines(0, 3)))
    streams = [gzip.compress(lines(3, 6))]

    def write_on(_):
        if streams:
            with (folder / "a.gz").open("ab") as file:
                file.write(streams.pop())
            os.utime(folder / "a.gz", (0, 0))

    monkeypatch.setattr(supply.Supply, "_tell_of_wait", write_on)
    assert trained(cluster, "p", folder, 8) == list(range(6))


def test_text_that_the_job_knows_does_not_rest_again(cluster, folder, monkeypatch, capfd):
    monkeypatch.setattr(resting, "REST_SECONDS", 0.5)
    write(folder / "a.csv", 0, 3)
    os.utime(folder / "a.csv", (time.time() - 30,) * 2)
    assert trained(cluster, "p", folder, 8) == [0, 1, 2]
    assert "waiting for" in capfd.readouterr().err
    monkeypatch.setattr(resting.Rest, "_rested", set())  # As in another process.
    assert trained(cluster, "p", folder, 8) == []
    assert "waiting for" not in capfd.readouterr().err


@pytest.mark.parametrize("name", ["a.parquet", "a.csv"])
def test_a_large_file_is_hashed_again_outside_the_steps(cluster, folder, monkeypatch, name):
    monkeypatch.setattr(reading, "_BYTES_TO_HASH_IN_A_STEP", 0)
    monkeypatch.setattr("paceline._files.text._PIECE_BYTES", 30)
    write(folder / name, 0, 200)
    found, threads, verify = [], set(), reading.Reader._verify

    def noted(*arguments):
        threads.add(threading.current_thread().name)
        verify(*arguments)

    monkeypatch.setattr(reading.Reader, "_verify", noted)
    with cluster.connect("w") as worker:
        for _, batch in skipping(worker.steps(paceline.FilePass("p", folder, 10))):
            found += ids_of(batch)
            os.chmod(folder / name, 0o600)
    assert found == list(range(200))
    assert threads == {"paceline-survey"}
    assert not warnings(cluster)


def test_equal_files_in_two_partitions_count_though_no_key_is_read(cluster, folder):
    for day in 1, 2:
        write(folder / f"day={day}" / "a.parquet", 0, 3)
        assert trained(cluster, "p", folder, 8, columns=["id"]) == [0, 1, 2]
    assert trained(cluster, "q", folder, 8, columns=["id"]) == [0, 1, 2] * 2


def test_a_pattern_that_matches_nothing_is_named(cluster, folder, capfd):
    write(folder / "logs[eu]" / "a.csv", 0, 3)
    places = [f"{folder}/logs[eu]/*.csv", f"{folder}/us/*.csv"]
    assert trained(cluster, "p", places, 8) == [0, 1, 2]
    assert "us/*.csv, which matches no file" in capfd.readouterr().err


def test_columns_have_the_order_and_types_that_pyarrow_gives_the_folder(cluster, folder):
    folder.mkdir()
    rows = pa.table({"id": [1], "at": pa.array([1_000_000_001], pa.timestamp("ns"))})
    for name, table in ("a", rows), ("b", rows.select(["at", "id"])):
        pq.write_table(table, folder / f"{name}.parquet", use_deprecated_int96_timestamps=True)
    whole = pq.read_table(folder)
    assert batches(cluster, "p", folder, 1) == [whole[:1], whole[1:]]


@pytest.mark.parametrize("nest", [lambda it: it, lambda it: [it], lambda it: {"in": it}])
def test_decimals_are_not_rounded_to_share_a_batch(nest):
    exact = pa.table({"id": [nest(Decimal(2**63 + 1))]})
    floats = pa.table({"id": [nest(0.5)]})
    assert parquet.Parquet.join([exact, floats]) is None
    assert parquet.Parquet.join([floats, exact]) is None


@pytest.mark.parametrize(
    ("first", "second", "kind", "other"),
    [
        (([2**60 + 1], "int64"), ([None], "Int64"), "Int64", 2),
        (([2**60 + 1], "Int64"), ([None], "Int64"), "Int64", "2"),  # They are joined by a cast.
        (([2**60 + 1], None), ([None], "Int32"), "Int64", 2),
        (([None], "Int32"), ([2**60 + 1], "int64"), "Int64", 2),
        (([2**63 + 1], "uint64"), ([None], "UInt8"), "UInt64", 2),
        (([2**60 + 1], "int64"), ([None], "int64[pyarrow]"), "int64[pyarrow]", 2),
        (([1], "Int32"), ([0.5], "float64"), "float64", 2),
        (([1], "int32"), ([2**60 + 1], "int64"), "int64", 2),
        (([0.5], "Float32"), ([0.1], "Float64"), "float64", 2),
        (([0.5], "Float32"), ([2**24 + 1], "int32"), "float64", 2),
        (([0.5], "float[pyarrow]"), ([0.1], "float64"), "float64", 2),
        (([0.1], "Float64"), ([0.5], "Float32"), "Float64", 2),
    ],
)
def test_a_joined_batch_keeps_its_values_in_pandas(first, second, kind, other):
    def table(ids, dtype, other):
        frame = pd.DataFrame({"id": pd.array(ids, dtype or "int64"), "other": [other]})
        made = pa.Table.from_pandas(frame)
        return made if dtype else made.replace_schema_metadata()

    ids = parquet.Parquet.join([table(*first, 1), table(*second, other)]).to_pandas()["id"]
    assert ids.dtype == kind
    assert [None if it is pd.NA else it for it in ids.tolist()] == first[0] + second[0]


@pytest.mark.parametrize(
    ("first", "second", "kind"),
    [
        ("Int64", "Int64", "Int64"),
        ("UInt32", "UInt32", "UInt32"),
        ("Int8", "Int64", "Int64"),
        ("Int8", "int64", "Int32"),
        ("int64[pyarrow]", "Int32", "int64[pyarrow]"),
    ],
)
def test_a_partition_column_is_no_narrower_in_a_joined_batch(first, second, kind):
    def table(days, dtype):
        noted = pa.Table.from_pandas(pd.DataFrame({"day": pd.array(days, dtype)}))
        return pa.table({"day": pa.array(days, pa.int32())}, metadata=noted.schema.metadata)

    days = parquet.Parquet.join([table([1], first), table([300, 300], second)]).to_pandas()["day"]
    assert (days.dtype, days.tolist()) == (kind, [1, 300, 300])


def users(ids, name="user", stored=None):
    frame = pd.DataFrame({"copy": ids}, index=pd.RangeIndex(ids, name=name))
    return pa.Table.from_pandas(frame, preserve_index=stored)


@pytest.mark.parametrize("columns", [None, ["user", "copy"]])
@pytest.mark.parametrize("ids", [range(4), range(108, 100, -2)])
def test_a_named_range_index_is_a_column_like_any_other_index(tmp_path, ids, columns):
    found = []
    for stored in None, True:
        pq.write_table(users(ids, stored=stored), tmp_path / "users", row_group_size=3)
        file = parquet.Parquet(tmp_path / "users", columns)
        mixed = file.pick(file.join([file.read(1), file.read(0)]), np.array([2, 0, 1]))
        assert mixed.to_pandas()["copy"].to_dict() == {ids[at]: ids[at] for at in (1, 3, 0)}
        found.append(mixed)
    assert found[0].equals(found[1])
    assert parquet.Parquet(tmp_path / "users", ["copy"]).read(0).column_names == ["copy"]


@pytest.mark.parametrize("table", [users(range(100, 102), None), users(range(100, 103))[:2]])
def test_a_range_with_no_name_or_of_another_length_is_dropped(tmp_path, table):
    pq.write_table(table, tmp_path / "users")
    batch = parquet.Parquet(tmp_path / "users", None).read(0)
    index = batch.to_pandas().index
    assert (batch.column_names, index.name, index.tolist()) == (["copy"], None, [0, 1])


@pytest.mark.parametrize("table", [users(range(2), None), users(range(7, 9), stored=True)])
def test_a_shuffle_keeps_the_note_of_a_plain_or_stored_index(table):
    assert parquet.Parquet.pick(table, np.array([1, 0])).schema.metadata == table.schema.metadata


@pytest.mark.parametrize("note", ["{", "[1]", '{"columns": [{}]}'])
def test_a_note_for_pandas_that_cannot_be_read_does_not_part_a_batch(note):
    plain = pa.table({"id": [1]})
    assert len(parquet.Parquet.join([plain, plain.replace_schema_metadata({"pandas": note})])) == 2


@pytest.mark.parametrize("nest", [lambda it: it, lambda it: [it], lambda it: {"in": it}])
def test_times_share_a_batch_only_if_they_keep_their_hours(nest):
    def joins(*zones):
        kinds = [pa.timestamp("us", zone) for zone in zones]
        tables = [pa.table({"at": [nest(pa.scalar(0, kind))]}) for kind in kinds]
        return parquet.Parquet.join(tables) is not None

    assert joins("UTC", "+00:00", None, "Etc/UTC")
    assert joins("+02:00", "+02:00")
    assert not joins("+02:00", "+01:00")
    assert not joins(None, "+02:00")
    assert not joins("+02:00", "UTC")


@pytest.mark.parametrize(("year", "unit"), [(2026, "ns"), (9999, "us")])
def test_only_its_times_decide_the_unit_of_a_nested_column(tmp_path, year, unit):
    kind = pa.struct({"at": pa.timestamp("us"), "price": pa.float64()})
    click = {"at": datetime(year, 5, 1), "price": float("nan")}
    rows = {
        "struct": pa.array([click, None], kind),
        "list": pa.array([[click, None], None], pa.list_(kind)),
        "map": pa.array([[("k", click)], None], pa.map_(pa.string(), kind)),
    }
    as_spark = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    pq.write_table(pa.table(rows), path := tmp_path / "a.parquet", **as_spark)
    types = parquet.Parquet(path, None).read(0).schema.types
    assert [f"timestamp[{unit}]" in str(each) for each in types] == [True] * 3
