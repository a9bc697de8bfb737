"""Excluding files, listing checkpoints, and windows of partitions."""

import math
import os
import subprocess
from types import SimpleNamespace

import pyarrow as pa
import pytest
from data_files import batches, events, first_batch, ids_of, trained, warnings, write
from deltalake import write_deltalake
from skips import skipping

import paceline


@pytest.fixture
def cluster(up):
    return up(patient=True, shards=1, replicas=1)


def arrive(folder, *days, suffix=".parquet"):
    for day in days:
        write(folder / f"day={day}" / f"all{suffix}", 100 * day, 100 * day + 100)


def ids(*days):
    return [id for day in days for id in range(100 * day, 100 * day + 100)]


@pytest.mark.parametrize("suffix", [".parquet", ".txt"])
@pytest.mark.parametrize("is_first", [True, False])
def test_a_day_stays_out_if_excluded_before_or_after_a_rollback(
    cluster, tmp_path, is_first, suffix
):
    data, saved = tmp_path / "data", tmp_path / "saved"
    arrive(data, 0, suffix=suffix)
    trained(cluster, "p", data, 10)
    paceline.checkpoint(saved, cluster.job)
    arrive(data, 1, 2, 10, suffix=suffix)
    trained(cluster, "p", data, 10)
    if not is_first:
        paceline.restore(saved, cluster.job, replace=True)
    assert paceline.exclude("p", f"{data}/day=1/", cluster.job) == [f"{data}/day=1"]
    if is_first:
        paceline.restore(saved, cluster.job, replace=True)
    assert trained(cluster, "p", data, 10) == ids(2, 10)
    assert not warnings(cluster)
    assert f"excluded {data}/day=1" in events(cluster)
    (data / "day=1" / f"all{suffix}").rename(data / "day=1" / f"moved{suffix}")
    assert trained(cluster, "p", data, 10) == []


@pytest.mark.parametrize("is_first", [True, False])
def test_a_day_that_is_moved_stays_out_though_the_rollback_undoes_the_pass(
    cluster, tmp_path, is_first
):
    data = tmp_path / "data"
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    arrive(data, 0, 1)
    trained(cluster, "p", data, 10)
    if is_first:
        paceline.exclude("p", data / "day=1", cluster.job)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    paceline.exclude("p", data / "day=1", cluster.job)
    (data / "bad").mkdir()
    (data / "day=1").rename(data / "bad" / "day=1")
    assert trained(cluster, "p", data, 10) == ids(0)


def test_a_checkpoint_amid_the_day_brings_none_of_its_rest_back(cluster, tmp_path):
    data, saved = tmp_path / "data", tmp_path / "saved"
    arrive(data, 0, 1)
    with cluster.connect("w") as worker:
        loop = skipping(worker.steps(paceline.FilePass("p", data, 10)))
        next(loop)
        paceline.checkpoint(saved / "before", cluster.job)
        paceline.exclude("p", data / "day=0", cluster.job)
        paceline.checkpoint(saved / "after", cluster.job)
        paceline.restore(saved / "before", cluster.job, replace=True)
        assert [id for _, batch in loop for id in ids_of(batch)] == ids(1)
    assert not warnings(cluster)
    with paceline.local_cluster(2, replicas=1) as job:
        paceline.restore(saved / "after", job)
        assert trained(SimpleNamespace(job=job), "p", data, 10) == ids(1)


def test_what_is_undone_is_trained_once_and_no_other_verdict_touches_it(cluster, tmp_path):
    data = tmp_path / "data"
    arrive(data, 0, 1)
    first = first_batch(cluster, "p", data, 10)
    paceline.exclude("p", data / "day=0" / "all.parquet", cluster.job)
    assert trained(cluster, "p", data, 10) == ids(1)
    for verdict in paceline.admit, paceline.retire:
        with pytest.raises(ValueError, match="no file"):
            verdict("p", "day=0/all.parquet", cluster.job)
    assert paceline.exclude("p", job=cluster.job) == [f"{data}/day=0/all.parquet"]
    assert paceline.exclude("p", data / "day=0" / "all.parquet", cluster.job, undo=True) == []
    assert first + trained(cluster, "p", data, 10) == ids(0)


def test_a_worker_gives_up_what_it_holds_of_an_excluded_file(cluster, tmp_path):
    arrive(tmp_path, 0, 1)
    seen = []
    with cluster.connect("w") as worker:
        for step, batch in worker.steps(paceline.FilePass("p", tmp_path / "day=*", 5)):
            if not seen:
                paceline.exclude("p", tmp_path / "day=0", cluster.job)
            seen += ids_of(batch)
            step.push().wait()
    assert seen == [0, 1, 2, 3, 4, *ids(1)]
    assert not warnings(cluster)


def test_a_path_that_the_pass_has_not_seen_must_be_meant(cluster, tmp_path, monkeypatch):
    data = tmp_path / "data"
    arrive(data, 10)
    trained(cluster, "p", data, 10)
    monkeypatch.chdir(tmp_path)
    with pytest.raises(ValueError, match=r"one is .*/day=10/all\.parquet.*--unseen"):
        paceline.exclude("p", "data/day=1", cluster.job)
    with pytest.raises(ValueError, match="not among"):
        paceline.exclude("p", "data/day=1", cluster.job, undo=True)
    with pytest.raises(ValueError, match="no pass 'q'"):
        paceline.exclude("q", "data", cluster.job, unseen=True)
    for path in "data/day=1*", "/":
        with pytest.raises(ValueError, match="no pattern"):
            paceline.exclude("p", path, cluster.job, unseen=True)
    with pytest.raises(ValueError, match="empty"):
        paceline.exclude("p", "", cluster.job)
    paceline.exclude("p", "data/day=1", cluster.job, unseen=True)
    arrive(data, 1, 11)
    assert trained(cluster, "p", data, 10) == ids(11)
    assert trained(cluster, "other", data, 10) == ids(1, 10, 11)


@pytest.mark.parametrize("by_command", [False, True])
def test_a_path_that_is_not_utf_8_is_excluded(cluster, tmp_path, monkeypatch, by_command):
    data, day = tmp_path / os.fsdecode(b"donn\xe9es \xc3\xa0"), os.fsdecode(b"f\xeate\xe2\x82")
    arrive(data, 0, suffix=".txt")
    trained(cluster, "p", data, 10)
    arrive(data / day, 1, suffix=".txt")
    arrive(data, 2, suffix=".txt")
    monkeypatch.chdir(data)
    if by_command:
        cluster.run("exclude", "p", day, "--unseen")
    else:
        paceline.exclude("p", day, cluster.job, unseen=True)
    assert trained(cluster, "p", data, 10) == ids(2)


def test_a_name_that_is_not_utf_8_is_refused(cluster, capfd):
    name = os.fsdecode(b"f\xeate")
    with pytest.raises(ValueError, match="must be valid UTF-8"):
        paceline.exclude(name, job=cluster.job)
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run("exclude", name)
    assert "must be valid UTF-8" in capfd.readouterr().err


def test_a_partition_of_a_delta_table_stays_out(cluster, tmp_path):
    def train():
        with cluster.connect("w") as worker:
            loop = worker.steps(paceline.TablePass("p", tmp_path / "table", 10))
            return [id for _, batch in skipping(loop) for id in ids_of(batch)]

    def append(day):
        rows = pa.table({"id": ids(day), "day": [day] * 100})
        write_deltalake(tmp_path / "table", rows, mode="append", partition_by=["day"])

    append(0), train()
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    append(1), append(2), train()
    paceline.exclude("p", tmp_path / "table" / "day=1", cluster.job)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    assert train() == ids(2)
    assert train() == []


def test_checkpoints_are_listed_with_the_files_that_they_have_trained_on(cluster, tmp_path):
    data, series = tmp_path / "data", tmp_path / "series"
    files = [f"{data}/day={day}/all.parquet" for day in range(3)]
    with pytest.raises(ValueError, match="no checkpoint"):
        paceline.list_checkpoints(series)
    arrive(data, 0, 1, 2)
    paceline.checkpoint(series, cluster.job, keep=9)
    first_batch(cluster, "p", data, 10)
    paceline.checkpoint(series, cluster.job, keep=9)
    paceline.exclude("p", files[1], cluster.job)
    trained(cluster, "p", data, 10)
    last = paceline.checkpoint(series, cluster.job, keep=9)
    listed = paceline.list_checkpoints(series)
    assert [it["files"] for it in listed] == [{}, {"p": files[:1]}, {"p": files[::2]}]
    assert (listed[2]["path"], listed[2]["version"]) == (last["path"], last["version"])
    assert paceline.list_checkpoints(last["path"]) == listed[2:]
    (series / "checkpoint-000001" / "index").write_bytes(b"damaged")
    assert ["error" in it for it in paceline.list_checkpoints(series)] == [True, False, False]


@pytest.mark.parametrize("suffix", [".parquet", ".txt"])
def test_a_window_moves_and_each_file_is_trained_once(cluster, tmp_path, suffix):
    def window(first, last=math.inf):
        filters = [("day", ">=", first), ("day", "<=", last)]
        return trained(cluster, "p", tmp_path / "data", 10, filters=filters)

    arrive(tmp_path / "data", 8, 9, 10, 11, suffix=suffix)
    assert window(9, 10) == ids(9, 10)
    assert window(10) == ids(11)
    assert window(0) == ids(8)


@pytest.mark.parametrize(
    ("filters", "cause"),
    [
        ([("day", "=", "9")], r"\['day'\].*\['int32'\]"),
        ([("hour", "=", 9)], "partition columns"),
        ([("day", "about", 9)], "about"),
        ("day = 9", "no SQL"),
        ({"day": 9}, "takes a list"),
        ([("day", ">", 9)], "no files in .* with"),
    ],
)
def test_a_window_that_does_not_fit_is_refused(cluster, tmp_path, filters, cause):
    arrive(tmp_path / "data", 9)
    with pytest.raises(ValueError, match=cause):
        trained(cluster, "p", tmp_path / "data", 10, filters=filters)


def test_a_key_has_one_type_in_every_window(cluster, tmp_path):
    for first, shop in enumerate(["007", "web"]):
        write(tmp_path / "data" / f"shop={shop}" / "all.parquet", first, first + 1)
    for shop in "007", "web":
        (batch,) = batches(cluster, "p", tmp_path / "data", 10, filters=[("shop", "=", shop)])
        assert batch["shop"].to_pylist() == [shop]


def test_a_window_takes_nothing_that_a_wider_one_has_left(cluster, tmp_path):
    data, late = tmp_path / "data", [("day", ">", 0)]
    arrive(data, 0, 1)
    first_batch(cluster, "p", data, 10)
    with pytest.raises(ValueError, match=r"day=0.*paceline exclude"):
        trained(cluster, "p", data, 10, filters=late)
    paceline.exclude("p", data / "day=0", cluster.job)
    assert trained(cluster, "p", data, 10, filters=late) == ids(1)


def test_a_file_in_no_partition_is_neither_in_a_window_nor_out(cluster, tmp_path):
    arrive(tmp_path / "data", 9)
    write(tmp_path / "data" / "stray.parquet", 0, 10)
    with pytest.raises(ValueError, match=r"stray\.parquet is in no folder day="):
        trained(cluster, "p", tmp_path / "data", 10, filters=[("day", "=", 9)])
