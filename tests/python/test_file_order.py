"""An unshuffled pass trains partitions, folders and files in the order of their values."""

import datetime
from itertools import pairwise

import pyarrow as pa
import pytest
from data_files import ids_of, trained, write
from deltalake import write_deltalake
from skips import skipping

import paceline
from paceline._files.order import order_of_name


@pytest.mark.parametrize(
    "names",
    [
        ["day=__HIVE_DEFAULT_PARTITION__", "day=-10", "day=-9", "day=0.25", "day=0.5", "day=9"],
        ["day=9", "day=010", "day=11", "day=1e3", "day=week%209", "day=week%2010"],
        ["date=2026-12-31", "date=2027-1-9", "date=2027-1-10", "date=2027-10-1"],
        ["9", "10", "a.txt", "a9.txt", "a10.txt", "part-9.parquet", "part-10.parquet"],
    ],
)
def test_names_go_by_their_numbers(names):
    assert all(order_of_name(one) < order_of_name(other) for one, other in pairwise(names))


@pytest.mark.parametrize("pattern", ["", "*/*/*.parquet", "**/*.parquet"])
def test_a_folder_ends_on_its_newest_file(up, tmp_path, pattern):
    paths = [
        f"{month}/day={day}/part-{part}.parquet"
        for month in (9, 10)
        for day in (9, 10)
        for part in (9, 10)
    ]
    for id, path in reversed(list(enumerate(paths))):
        write(tmp_path / "data" / path, id, id + 1)
    cluster = up(shards=1, replicas=1)
    assert trained(cluster, "p", tmp_path / "data" / pattern, 1) == list(range(8))


@pytest.mark.parametrize("kind", [int, str, lambda day: datetime.date(2027, 1, day)])
def test_a_table_ends_on_its_newest_partition(up, tmp_path, kind):
    days = [(9, 9), (9, 10), (10, 2), (10, 11)]
    for id, (month, day) in reversed(list(enumerate(days))):
        rows = pa.table({"id": [id], "month": [month], "day": [kind(day)]})
        write_deltalake(tmp_path / "table", rows, mode="append", partition_by=["month", "day"])
    with up(shards=1, replicas=1).connect("w") as worker:
        loop = worker.steps(paceline.TablePass("p", tmp_path / "table", 1))
        assert [id for _, batch in skipping(loop) for id in ids_of(batch)] == [0, 1, 2, 3]
