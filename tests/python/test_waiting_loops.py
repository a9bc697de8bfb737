"""A loop that waits for files keeps, under drop_last, the rows that make no batch yet."""

import math
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from data_files import ids_of, trained, write
from deltalake import write_deltalake

import paceline

ROWS, BATCH = 10, 16


def arrive(folder, kind, number):
    first = number * ROWS
    if kind == "table":
        write_deltalake(folder, pa.table({"id": range(first, first + ROWS)}), mode="append")
    else:
        write(folder / f".new.{kind}", first, first + ROWS)
        (folder / f".new.{kind}").rename(folder / f"{number}.{kind}")


@pytest.mark.parametrize(
    ("kind", "mode", "workers"),
    [("parquet", "lockstep", 1), ("parquet", "lockstep", 3), ("txt", 2, 3), ("table", 2, 2)],
)
def test_the_rest_of_each_arrival_joins_the_next(up, tmp_path, kind, mode, workers):
    cluster, folder, seen = up(patient=True, shards=1, replicas=1, mode=mode), tmp_path / "d", []
    make = paceline.TablePass if kind == "table" else paceline.FilePass

    def train(name):
        with cluster.connect(name) as worker:
            for step, batch in worker.steps(
                make("p", folder, BATCH, wait=math.inf, drop_last=True)
            ):
                step.push().wait()
                seen.append(ids_of(batch))

    arrive(folder, kind, 0)
    with ThreadPoolExecutor() as pool:
        loops = [pool.submit(train, f"w{each}") for each in range(workers)]
        for number in range(1, 5):
            time.sleep(1.5)
            arrive(folder, kind, number)
        deadline = time.monotonic() + 60
        while len(seen) < 3 and time.monotonic() < deadline:
            time.sleep(0.1)
        with cluster.connect("stopper") as worker:
            worker.stop_job()
        for loop in loops:
            loop.result()
    assert [len(batch) for batch in seen] == [BATCH] * 3
    with cluster.connect("later") as worker:
        for step, batch in worker.steps(make("p", folder, BATCH)):
            step.push()
            seen.append(ids_of(batch))
    assert sorted(id for batch in seen for id in batch) == list(range(5 * ROWS))


def test_the_last_rest_is_skipped_when_the_wait_has_run_out(up, tmp_path):
    cluster = up(patient=True, shards=1, replicas=1)
    write(tmp_path / "data" / "a.parquet", 0, 20)
    began = time.monotonic()
    assert trained(cluster, "p", tmp_path / "data", BATCH, wait=1, drop_last=True) == [
        *range(BATCH)
    ]
    assert time.monotonic() > began + 1
    assert trained(cluster, "p", tmp_path / "data", BATCH) == []
