"""A pass over an Iceberg table, which pyiceberg writes through a catalog in SQLite."""

import datetime
import decimal
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import source_trials
from data_files import events, ids_of, warnings
from pyiceberg import manifest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import StaticTable
from pyiceberg.transforms import DayTransform
from pyiceberg.typedef import Record

import paceline
from paceline._files import iceberg


class Trainer:
    """Of one pass, in a cluster that others share."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name

    def rows(self, table, suffix="", **options):
        with paceline.connect(self.cluster.job) as worker:
            the_pass = paceline.TablePass(self.name + suffix, table, 8, **options)
            return [row for _, batch in worker.steps(the_pass) for row in batch.to_pylist()]

    def ids(self, table, suffix="", **options):
        return sorted(row["id"] for row in self.rows(table, suffix, **options))

    def warnings(self):
        return warnings(self.cluster, self.name)

    def admit(self):
        self.cluster.run("admit", self.name, "--all")


@pytest.fixture
def trainer(shared_cluster, request):
    return Trainer(shared_cluster, request.node.name)


@pytest.fixture
def catalog(tmp_path):
    with SqlCatalog("c", uri=f"sqlite:///{tmp_path}/c.db", warehouse=f"file://{tmp_path}") as made:
        made.create_namespace("ads")
        yield made


@pytest.fixture
def table(catalog):
    return create(catalog, rows_of(0, 1), "day")


def create(catalog, rows, *partitions, version=2):
    table = catalog.create_table("ads.clicks", rows.schema, properties={"format-version": version})
    with table.update_spec() as spec:
        for name in partitions:
            spec.add_identity(name)
    return table


def rows_of(first, end, day=1):
    return pa.table({"id": range(first, end), "day": [day] * (end - first)})


def append(table, first, end, day=1):
    table.append(rows_of(first, end, day))
    return table.current_snapshot().snapshot_id


def append_to_five_days(table, first, end):
    table.append(pa.table({"id": range(first, end), "day": [id % 5 for id in range(first, end)]}))


def expire(table, *snapshots):
    table.maintenance.expire_snapshots().by_ids(list(snapshots)).commit()


def compact(table):
    """pyiceberg has no compaction, so this is an overwrite that is then called one."""
    from pyiceberg.io.pyarrow import _dataframe_to_data_files

    with table.transaction() as change, change.update_snapshot().overwrite() as snapshot:
        for task in table.scan().plan_files():
            snapshot.delete_data_file(task.file)
        for file in _dataframe_to_data_files(table.metadata, table.scan().to_arrow(), table.io):
            snapshot.append_data_file(file)
    metadata = local(table.metadata_location)
    metadata.write_text(metadata.read_text().replace('"overwrite"', '"replace"'))
    table.refresh()


def add_entry(table, **fields):
    described = {"content": manifest.DataFileContent.DATA, "partition": Record(1)}
    described |= {"file_path": f"{table.location()}/other", "file_format": "PARQUET"}
    file = manifest.DataFile.from_args(record_count=1, file_size_in_bytes=1, **described | fields)
    file.spec_id = table.spec().spec_id
    with table.transaction() as change, change.update_snapshot().fast_append() as snapshot:
        snapshot.append_data_file(file)


def add_delete_file(table):
    """pyiceberg writes none by itself."""
    with pytest.MonkeyPatch.context() as patch:
        deletes = manifest.ManifestContent.DELETES
        patch.setattr(manifest.ManifestWriterV2, "content", lambda _: deletes)
        add_entry(table, content=manifest.DataFileContent.POSITION_DELETES)


def local(url):
    return Path(url.removeprefix("file://"))


def source_of(catalog):
    return f"""
import paceline
from pyiceberg.catalog.sql import SqlCatalog
table = SqlCatalog("c", **{catalog.properties}).load_table("ads.clicks")
the_pass = paceline.TablePass("p", table, 7, shuffle=3)
ids_of = lambda batch: batch["id"].to_pylist()
"""


@pytest.mark.parametrize("version", [1, 2])
def test_it_trains_a_snapshot_and_then_what_is_appended(trainer, catalog, version):
    table = create(catalog, rows_of(0, 1), "day", version=version)
    stale = catalog.load_table("ads.clicks")
    append(table, 0, 5)
    table.delete("id = 4")
    assert trainer.ids(stale) == [0, 1, 2, 3]
    append(table, 5, 7)
    compact(table)
    append(table, 7, 9, day=2)
    assert trainer.ids(stale) == [5, 6, 7, 8]
    assert trainer.ids(stale) == []
    assert not trainer.warnings()


def test_commits_that_do_more_than_add_are_named(trainer, table):
    append(table, 0, 3)
    append(table, 3, 5, day=2)
    assert trainer.ids(table) == [0, 1, 2, 3, 4]
    table.delete("id = 0")
    table.overwrite(rows_of(3, 5, day=2), "day = 2")
    append(table, 5, 6, day=2)
    assert trainer.ids(table) == [5]
    for said in (
        "by a commit (overwrite)",
        "ads.clicks (is a commit (delete)",
        "refills a partition",
    ):
        assert said in trainer.warnings()
    trainer.admit()
    assert trainer.ids(table) == [1, 2, 3, 4]


def test_delete_files_are_named_and_no_pass_begins_on_them(trainer, table):
    append(table, 0, 2)
    assert trainer.ids(table) == [0, 1]
    add_delete_file(table)
    append(table, 2, 3, day=2)
    assert trainer.ids(table) == [2]
    assert "does not only add rows" in trainer.warnings()
    with pytest.raises(ValueError, match=r"delete files remove rows of .*day=1"):
        trainer.ids(table, "new")
    assert trainer.ids(table, "day 2", filters=[("day", "=", 2)]) == [2]


def test_snapshots_that_expire_are_named_only_if_the_pass_has_missed_them(trainer, table):
    first = append(table, 0, 2)
    assert trainer.ids(table) == [0, 1]
    second = append(table, 2, 3)
    expire(table, first)
    assert trainer.ids(table) == [2]
    assert not trainer.warnings()
    missed = append(table, 3, 4)
    append(table, 4, 5)
    expire(table, second, missed)
    append(table, 5, 6)
    assert trainer.ids(table) == [5]
    assert "follows a gap" in trainer.warnings()
    trainer.admit()
    assert trainer.ids(table) == [3, 4]


def test_a_branch_is_not_trained(trainer, table):
    table.manage_snapshots().create_branch(append(table, 0, 2), "audit").commit()
    assert trainer.ids(table) == [0, 1]
    table.append(rows_of(2, 4), branch="audit")
    append(table, 4, 5)
    assert trainer.ids(table) == [4]


def test_a_table_that_is_rolled_back_or_made_again_is_refused(trainer, catalog, table):
    first = append(table, 0, 1)
    append(table, 1, 2)
    assert trainer.ids(table) == [0, 1]
    table.manage_snapshots().rollback_to_snapshot(first).commit()
    for id in 2, 3:
        with pytest.raises(ValueError, match="has been rolled back"):
            trainer.ids(table)
        append(table, id, id + 1)
    catalog.drop_table("ads.clicks")
    with pytest.raises(ValueError, match="clicks is gone"):
        trainer.ids(table)
    append(create(catalog, rows_of(0, 1)), 0, 1)
    with pytest.raises(ValueError, match="another Iceberg table"):
        trainer.ids(table)


def test_what_cannot_be_read_is_refused(trainer, table):
    append(table, 0, 1)
    with pytest.raises(ValueError, match="StaticTable"):
        trainer.ids(StaticTable.from_metadata(table.metadata_location))
    with pytest.raises(ValueError, match=r"load_table.*paceline\[iceberg\]"):
        trainer.ids(local(table.location()))
    with pytest.raises(ValueError, match="no column 'ID', only id, day"):
        trainer.ids(table, columns=["ID"])
    with pytest.raises(ValueError, match=r"partition columns \['day'\]"):
        trainer.ids(table, filters=[("id", "=", 1)])
    add_entry(table, file_format="ORC")
    with pytest.raises(ValueError, match="with ORC files"):
        trainer.ids(table)


def test_columns_are_known_by_their_ids(trainer, catalog):
    old = pa.table({"id": pa.array([1], pa.int32()), "a": ["was a"], "b": ["was b"]})
    table = create(catalog, old)
    table.append(old)
    table.update_schema().delete_column("b").commit()
    table.update_schema().rename_column("a", "b").commit()
    new = pa.table({"id": [2**40], "b": ["b"], "a": ["a"]})
    table.update_schema().union_by_name(new.schema).commit()
    table.append(new)
    assert trainer.rows(table) == [{"id": 1, "b": "was a", "a": None}, *new.to_pylist()]
    assert trainer.rows(table, "a", columns=["a"]) == [{"a": None}, {"a": "a"}]


def test_a_file_need_not_store_its_partitions_columns(trainer, catalog):
    time = datetime.datetime(2027, 1, 8, 1, 2, 3, 4)
    row = {"id": 1, "zip": "01001", "click": False, "date": time.date(), "time": time}
    row |= {"price": decimal.Decimal("1.50"), "raw": b"\xff-"}
    rows = pa.Table.from_pylist([row])
    table = create(catalog, rows, *rows.column_names[1:])
    table.append(rows)
    (task,) = table.scan().plan_files()
    path = local(task.file.file_path)
    pq.write_table(pq.ParquetFile(path).read(["id"]), path)
    assert trainer.rows(table, filters=[("date", "=", time.date())]) == [row]


def test_filters_choose_hidden_partitions(trainer, catalog):
    rows = pa.table({"id": [7, 8], "time": [datetime.datetime(2027, 1, day, 5) for day in (7, 8)]})
    table = create(catalog, rows)
    table.update_spec().add_field("time", DayTransform(), "time_day").commit()
    table.append(rows)
    filters = [("time_day", ">", datetime.date(2027, 1, 7))]
    assert trainer.ids(table, filters=filters) == [8]
    table.update_spec().remove_field("time_day").commit()
    table.append(rows)
    with pytest.raises(ValueError, match=r"partition columns \[\]"):
        trainer.ids(table, filters=filters)


def test_a_file_that_is_gone_is_named_and_trained_once_it_is_back(trainer, table, tmp_path):
    append(table, 0, 3)
    append(table, 3, 5, day=2)
    (path := next(tmp_path.rglob("day=1/*"))).rename(tmp_path / "away")
    assert trainer.ids(table) == [3, 4]
    assert f"{path} (is gone" in trainer.warnings()
    (tmp_path / "away").rename(path)
    assert trainer.ids(table) == [0, 1, 2]
    assert not trainer.warnings()


def test_a_loop_waits_for_commits(shared_cluster, table):
    with shared_cluster.connect("waits") as worker, ThreadPoolExecutor(1) as pool:
        loop = worker.steps(paceline.TablePass("waits", table, 8, wait=float("inf")))
        for first in 0, 3:
            pool.submit(append, table, first, first + 3)
            assert ids_of(next(loop)[1]) == [first, first + 1, first + 2]


@pytest.mark.parametrize("trial", source_trials.ALL)
def test_each_row_is_trained_once(up, catalog, table, tmp_path, monkeypatch, trial):
    monkeypatch.setattr(iceberg, "_FILES_AN_ADVANCE", 2)
    table.transaction().set_properties({"write.parquet.row-group-limit": 6}).commit_transaction()
    cluster = up(shards=1, replicas=1, patient=True)
    add = partial(append_to_five_days, table)
    assert set(trial(cluster, source_of(catalog), add, tmp_path / "saved")) == {1}
    assert "gone" not in events(cluster)
