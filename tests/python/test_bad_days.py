"""Excluding files, listing checkpoints, and windows of partitions."""

import math
import os
import shutil
import signal
import subprocess
from types import SimpleNamespace
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import batches, events, first_batch, ids_of, trained, warnings, write, write_old
from deltalake import DeltaTable, write_deltalake
from skips import skipping

import paceline
from paceline._files import supply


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


def test_no_step_that_begins_after_an_exclusion_gets_its_rows(up, tmp_path):
    cluster = up(patient=True, shards=1, replicas=1, mode="async")
    arrive(tmp_path, *range(4))
    days = []
    with cluster.connect("w") as worker:
        for step, batch in worker.steps(paceline.FilePass("p", tmp_path / "day=*", 5)):
            days.append(ids_of(batch)[0] // 100)
            step.push().wait()
            paceline.exclude("p", tmp_path / f"day={days[-1]}", cluster.job)
    assert days == [0, 1, 2, 3]


FROZEN = """
import os, signal, sys, time, paceline
with paceline.connect(name="frozen") as worker:
    for step, batch in worker.steps(paceline.FilePass("p", sys.argv[1], 5)):
        step.push().wait()
        print(flush=True)
        os.kill(os.getpid(), signal.SIGSTOP)
        time.sleep(600)  # With another batch it would freeze again, perhaps before it has heard.
"""


def test_an_exclusion_awaits_a_holder_that_cannot_hear_of_it(cluster, tmp_path):
    cluster.run("set", "idle_timeout=600")
    arrive(tmp_path / "data", 0)
    with cluster.python("-c", FROZEN, tmp_path / "data") as process:
        try:
            process.stdout.readline()
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
            with pytest.raises(paceline.Error, match=r"have not heard.*: frozen"):
                paceline.exclude("p", tmp_path / "data", cluster.job, timeout=3)
            process.send_signal(signal.SIGCONT)
            paceline.exclude("p", tmp_path / "data", cluster.job)
        finally:
            process.kill()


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


@pytest.mark.parametrize("columns", [None, ["id"]])
@pytest.mark.parametrize("to", ["bad", "day=1.bad", "day=7"])
def test_a_file_stays_out_in_any_partition(cluster, tmp_path, to, columns):
    data = tmp_path / "data"
    arrive(data, 0)
    trained(cluster, "p", data, 10, columns=columns)
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    arrive(data, 1, 2)
    trained(cluster, "p", data, 10, columns=columns)
    paceline.exclude("p", data / "day=1", cluster.job)
    (data / "day=1").rename(data / to)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    assert trained(cluster, "p", data, 10, columns=columns) == ids(2)
    assert f"excluded at another path: {data}/{to}/all.parquet" in events(cluster)
    assert "now gone" not in events(cluster)


def test_no_rollback_brings_an_excluded_day_back(cluster, tmp_path, capfd):
    def restore(name, job=cluster.job, replace=True):
        return paceline.restore(tmp_path / name, job, replace=replace).get("trained_exclusions")

    data = tmp_path / "data"
    for day, name in enumerate(["clean", "bad"]):
        arrive(data, day)
        trained(cluster, "p", data, 10)
        paceline.checkpoint(tmp_path / name, cluster.job)
    excluded = {"p": paceline.exclude("p", data / "day=1", cluster.job)}
    paceline.checkpoint(tmp_path / "knowing", cluster.job)
    with pytest.raises(ValueError, match=r"has trained on .*day=1, which pass 'p' excludes"):
        restore("bad")
    assert restore("knowing") == excluded
    assert "day=1" in capfd.readouterr().err
    assert restore("clean") is None
    for name in "bad", "knowing":
        with pytest.raises(ValueError, match="day=1, which pass 'p' excludes"):
            restore(name)
    with paceline.local_cluster(1, replicas=1) as job:
        assert restore("knowing", job, replace=False) == excluded
    paceline.exclude("p", data / "day=1", cluster.job, undo=True)
    assert restore("knowing") is None
    assert paceline.exclude("p", job=cluster.job) == []


def test_a_checkpoint_knows_its_days_among_thousands_of_files(cluster, tmp_path):
    data, series = tmp_path / "data", tmp_path / "series"
    for id in range(4500):
        write(data / f"day={id // 100}" / f"{id}.txt", id, id + 1)
    # The first batch is handed out once all files are taken in.
    with mock.patch.object(supply, "_SECONDS_TO_HOLD_THE_CLOCK", math.inf):
        assert first_batch(cluster, "p", data, 100) == ids(0)
    paceline.checkpoint(series, cluster.job, keep=9)
    (listed,) = paceline.list_checkpoints(series)
    assert listed["files"] == {"p": [f"{data}/day=0/{id}.txt" for id in ids(0)]}

    trained(cluster, "p", data, 500)
    arrive(data, 45, suffix=".txt")
    trained(cluster, "p", data, 500)
    paceline.checkpoint(series, cluster.job, keep=9)
    paceline.exclude("p", data / "day=2/200.txt", cluster.job, unseen=True)
    with pytest.raises(ValueError, match=r"200\.txt, which pass 'p' excludes"):
        paceline.restore(series, cluster.job, replace=True)
    paceline.exclude("p", data / "day=2/200.txt", cluster.job, undo=True)
    paceline.exclude("p", data / "day=1", cluster.job)
    with pytest.raises(ValueError, match="day=1, which pass 'p' excludes"):
        paceline.restore(series, cluster.job, replace=True)
    paceline.restore(listed["path"], cluster.job, replace=True)
    assert trained(cluster, "p", data, 500) == ids(*range(2, 46))


def train_table(cluster, table, **options):
    with cluster.connect("w") as worker:
        loop = worker.steps(paceline.TablePass("p", table, 10, **options))
        return [id for _, batch in skipping(loop) for id in ids_of(batch)]


def append(table, day, partition_by=("day",)):
    rows = pa.table({"id": ids(day), "day": [day] * 100})
    write_deltalake(table, rows, mode="append", partition_by=list(partition_by) or None)


@pytest.mark.parametrize("how", ["plain", "dots", "moved"])
def test_a_partition_of_a_delta_table_stays_out(cluster, tmp_path, how):
    table = tmp_path / "table"
    place = table / ".." / "table" if how == "dots" else table
    append(table, 0), train_table(cluster, place)
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    append(table, 1), append(table, 2), train_table(cluster, place)
    paceline.exclude("p", place / "day=1", cluster.job)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    if how == "moved":
        place = table = table.rename(tmp_path / "elsewhere")
    assert train_table(cluster, place) == ids(2)
    append(table, 1)
    assert train_table(cluster, place) == []


@pytest.mark.parametrize("is_compacted", [False, True])
def test_a_table_is_not_begun_afresh_if_a_compaction_hides_an_excluded_file(
    cluster, tmp_path, is_compacted
):
    table = tmp_path / "table"
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    append(table, 1, partition_by=())
    (bad,) = table.glob("*.parquet")
    append(table, 0, partition_by=())
    train_table(cluster, table)
    paceline.exclude("p", bad, cluster.job)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    if is_compacted:
        DeltaTable(table).optimize.compact()
        with pytest.raises(ValueError, match=f"{bad.name}, which has left the table"):
            train_table(cluster, table)
        DeltaTable(table).delete("day = 1")
        paceline.exclude("p", bad, cluster.job, undo=True)
    assert sorted(train_table(cluster, table)) == ids(0)


def test_an_excluded_file_outside_a_tables_filters_has_not_left_it(cluster, tmp_path):
    table = tmp_path / "table"
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    append(table, 0), append(table, 1), train_table(cluster, table)
    paceline.exclude("p", next((table / "day=0").iterdir()), cluster.job)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    assert train_table(cluster, table, filters=[("day", ">=", 1)]) == ids(1)


@pytest.mark.parametrize("wait", [0, 1])
def test_filters_over_a_folder_with_no_partitions_are_refused(cluster, tmp_path, wait):
    write(tmp_path / "data" / "a.parquet", 0, 10)
    trained(cluster, "p", tmp_path / "data", 10)
    with pytest.raises(ValueError, match="partition columns"):
        trained(cluster, "p", tmp_path / "data", 10, filters=[("id", ">", 0)], wait=wait)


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


@pytest.mark.parametrize("filters", [[("day", "=", 9)], [[("day", "=", 9)], [("day", "=", 7)]]])
def test_a_file_in_no_partition_is_named_and_stops_no_other(cluster, tmp_path, filters, capfd):
    data = tmp_path / "data"
    arrive(data, 8, 9)
    write(data / "stray.parquet", 0, 10)
    write_old(data / "day=9_$folder$", b"")
    assert trained(cluster, "p", data, 10, filters=filters) == ids(9)
    for said in capfd.readouterr().err, warnings(cluster):
        assert "stray.parquet" in said
        assert "$folder$" not in said
    assert trained(cluster, "p", data, 10) == [*ids(8), *range(10)]
    assert not warnings(cluster)


def test_columns_are_those_of_the_whole_folder_in_every_window(cluster, tmp_path):
    def window(name, day, **options):
        (batch,) = batches(cluster, name, data, 10, filters=[("day", "=", day)], **options)
        return batch

    data = tmp_path / "data"
    for day, names in enumerate(["ab", "ba", "abx"]):
        (data / f"day={day}").mkdir(parents=True)
        pq.write_table(pa.table({it: [day] for it in names}), data / f"day={day}" / "a.parquet")
    assert window("order", 1).column_names[:2] == ["a", "b"]
    assert window("nulls", 1, columns=["a", "x"]).to_pylist() == [{"a": 1, "x": None}]


@pytest.mark.parametrize("by", ["filters", "path"])
def test_undone_days_outside_a_window_are_named_until_they_are_trained(cluster, tmp_path, by):
    def window(day):
        if by == "path":
            return trained(cluster, "p", data / f"day={day}", 10)
        return trained(cluster, "p", data, 10, filters=[("day", "=", day)])

    data = tmp_path / "data"
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    arrive(data, 1, 2, 3)
    trained(cluster, "p", data, 10)
    paceline.exclude("p", data / "day=3", cluster.job)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    arrive(data, 4)
    assert window(4) == ids(4)
    assert [f"day={day}" in warnings(cluster) for day in (1, 2, 3)] == [True, True, False]
    assert "now gone" not in events(cluster)
    shutil.rmtree(data / "day=2")
    assert window(1) == ids(1)
    assert "now gone: day=2/all.parquet" in events(cluster)
    assert not warnings(cluster)
