import bz2
import gzip
import lzma
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

import numpy as np
import pyarrow as pa
import pytest
from data_files import batches, ids_of, trained, write_old, write_table
from numpy.testing import assert_array_equal
from skips import skipping

import paceline
from paceline._files import text as text_files


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "data"


def test_batches_are_whole_across_row_groups_and_files(up, folder):
    write_table(folder / "day=1" / "a.parquet", np.arange(250))
    write_table(folder / "day=1" / "b.parquet", np.arange(0))
    write_table(folder / "day=2" / "a.parquet", np.arange(250, 1000), rows_a_group=7)
    write_table(folder / "_temporary" / "a.parquet", np.arange(5))
    write_old(folder / "_SUCCESS", b"")
    cluster = up()
    for name, files in enumerate((folder, f"{folder}/**/*.parquet", [folder / "day=1", folder])):
        found = batches(cluster, str(name), files, 64, columns=["id"])
        assert [len(batch) for batch in found] == [64] * 15 + [40]
        assert pa.concat_tables(found) == pa.table({"id": np.arange(1000)})


def test_one_name_trains_only_new_data_wherever_the_files_lie(up, folder, tmp_path, capfd):
    cluster = up()
    write_table(folder / "part.parquet", np.arange(30))
    assert trained(cluster, "p", folder, 8) == list(range(30))
    moved = shutil.move(folder, tmp_path / "moved")
    assert trained(cluster, "p", moved, 8) == []
    assert "nothing left" in capfd.readouterr().err
    write_table(moved / "later.parquet", np.arange(30, 60))
    write_table(moved / "earlier.parquet", np.arange(60, 70))
    assert sorted(trained(cluster, "p", moved, 8)) == list(range(30, 70))


@pytest.mark.parametrize("pack", [bytes, gzip.compress, bz2.compress, lzma.compress])
def test_each_line_of_text_comes_once_wherever_pieces_end(up, folder, monkeypatch, pack):
    monkeypatch.setattr(text_files, "_PIECE_BYTES", 97)
    lines = [f"{id} {'é' * (id % 7) ** 3}" for id in range(600)]
    text = "\ufeffid name\r\n" + "\r\n".join(lines[:300]) + "\n\n" + "\n".join(lines[300:])
    data = text.encode()
    write_old(folder / "a", pack(data[:1001]) + pack(data[1001:]))
    cluster = up()
    found = batches(cluster, "p", folder, 16, header=True)
    assert [line for batch in found for line in batch] == lines
    assert max(map(len, found)) == 16
    shuffled = trained(cluster, "q", folder, 16, header=True, shuffle=0)
    assert shuffled != sorted(shuffled) == list(range(600))


def test_a_seed_gives_one_order_across_a_restart(up, folder):
    for first in range(0, 900, 300):
        write_table(folder / f"{first}.parquet", np.arange(first, first + 300))
    cluster = up()
    order = trained(cluster, "a", folder, 50, shuffle=3)
    assert order != sorted(order) == list(range(900))
    assert trained(cluster, "b", folder, 50, shuffle=4) != order
    with cluster.connect("first") as worker:
        step, head = next(worker.steps(paceline.FilePass("c", folder, 33, shuffle=3)))
        step.push()
    with pytest.raises(ValueError, match="another shuffle"):
        trained(cluster, "c", folder, 50, shuffle=4)
    assert ids_of(head) + trained(cluster, "c", folder, 50, shuffle=3) == order


WORKER = """
import os, sys, numpy as np, paceline
with paceline.connect() as worker:
    seen = worker.sparse("seen", 1)
    files = paceline.FilePass("p", sys.argv[1], 32, shuffle=1)
    for done, (step, batch) in enumerate(worker.steps(files)):
        if done == 5 and int(sys.argv[2]):
            os.kill(os.getpid(), int(sys.argv[2]))
        ids = list(map(int, batch)) if isinstance(batch, list) else batch["id"].to_numpy()
        step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
"""


@pytest.mark.parametrize(("mode", "kind"), [("lockstep", "parquet"), (3, "parquet"), (3, "text")])
def test_each_example_is_saved_once_through_a_death_a_stall_and_a_failover(up, folder, mode, kind):
    for first in range(0, 8000, 2000):
        ids = np.arange(first, first + 2000)
        if kind == "parquet":
            write_table(folder / f"{first}.parquet", ids, rows_a_group=300)
        else:
            pack = gzip.compress if first else bytes
            write_old(folder / f"{first}", pack("\n".join(map(str, ids)).encode()))
    cluster = up(mode=mode, min_workers=3)
    signals = signal.SIGKILL, signal.SIGSTOP, 0
    killed, stalled, healthy = (cluster.python("-c", WORKER, folder, int(each)) for each in signals)
    assert killed.wait() == -signal.SIGKILL
    cluster.kill_primary()
    restarted = cluster.python("-c", WORKER, folder, 0)
    assert (healthy.wait(), restarted.wait()) == (0, 0)
    stalled.send_signal(signal.SIGCONT)
    assert stalled.wait() == 0
    assert_array_equal(cluster.observe("seen", range(8000)), np.ones((8000, 1)))


def test_workers_wait_for_files_that_are_yet_to_come_or_half_written(up, folder, tmp_path):
    cluster, found, progress = up(), [], threading.Semaphore(0)
    write_table(tmp_path / "late.parquet", np.arange(100, 200))
    late = (tmp_path / "late.parquet").read_bytes()

    def train(name):
        with cluster.connect(name) as worker:
            for step, batch in worker.steps(paceline.FilePass("p", folder, 10, wait=float("inf"))):
                step.push().wait()
                found.extend(ids_of(batch))
                progress.release(len(batch))

    with ThreadPoolExecutor(2) as pool, cluster.connect("boss") as boss, boss.paused():
        workers = [pool.submit(train, name) for name in "ab"]
        try:
            folder.mkdir()
            (folder / "b.parquet").write_bytes(late[:50])
            write_table(folder / "c.parquet", np.arange(100))
            assert all(progress.acquire(timeout=60) for _ in range(100))
            (folder / "b.parquet").write_bytes(late)
            assert all(progress.acquire(timeout=60) for _ in range(100))
        finally:
            boss.stop_job()
        assert [worker.result() for worker in workers] == [None, None]
    assert sorted(found) == list(range(200))


def test_steps_take_several_batches_and_prefetch_the_next(up, folder):
    write_table(folder / "a.parquet", np.arange(500), rows_a_group=64)
    with up().connect("w") as worker:
        loop = worker.steps(paceline.FilePass("p", folder, 10), micro_batches=5, trim=False)
        assert [len(list(parts)) for _, parts in skipping(loop)] == [5] * 10
        loop = worker.steps(paceline.FilePass("q", folder, 125))
        assert [len(batch) + len(loop.extend()) for _, batch in skipping(loop)] == [250, 250]
        table, foretold = worker.sparse("t", 1), []
        ahead = lambda batch: foretold.append(ids_of(batch)) or {table: foretold[-1]}  # noqa: E731
        for step, batch in skipping(
            worker.steps(paceline.FilePass("r", folder, 10), prefetch=ahead)
        ):
            step.read({table: ids_of(batch)})
            assert foretold[-1][0] in (ids_of(batch)[0] + 10, ids_of(batch)[0])
        assert len(foretold) > 40


def test_a_file_that_cannot_be_read_is_named_with_the_cause(up, folder):
    cluster = up()
    cases = {
        "cut short": gzip.compress(b"1\n" * 9)[:-5],
        "zstd data": b"\x28\xb5\x2f\xfd...",
        "nor UTF-8": b"\xff\xfe1\0",
        "not a whole Parquet": b"PAR1...",
    }
    for cause, data in cases.items():
        write_old(folder / "bad", data)
        with pytest.raises(ValueError, match=f"bad .*{cause}"):
            trained(cluster, cause, folder, 8)
    write_table(folder / "bad", np.arange(3))
    with pytest.raises(ValueError, match="no column 'ID', only id, other"):
        trained(cluster, "p", folder, 8, columns=["ID"])
    with pytest.raises(ValueError, match="found no files"):
        trained(cluster, "p", f"{folder}/*.csv", 8)


def test_a_rollback_trains_again_the_files_that_are_still_there(up, folder, tmp_path):
    cluster = up()
    with cluster.connect("w") as worker:
        seen = worker.sparse("seen", 1)

        def train():
            for step, batch in worker.steps(paceline.FilePass("p", folder, 10)):
                step.push({seen: (ids_of(batch), np.ones(len(batch)))}).wait()
                yield ids_of(batch)[0]

        write_table(folder / "a.parquet", np.arange(100))
        list(train())
        paceline.checkpoint(tmp_path / "saved", cluster.job)
        write_table(folder / "bad.parquet", np.arange(100, 200))
        write_table(folder / "good.parquet", np.arange(200, 300))
        loop = train()
        assert 250 in loop
        (folder / "bad.parquet").unlink()
        paceline.restore(tmp_path / "saved", cluster.job, replace=True)
        list(loop)
    assert_array_equal(cluster.observe("seen", range(300)).ravel(), np.repeat([1, 0, 1], 100))


@pytest.mark.parametrize("seen_between_steps", [False, True])
def test_a_rollback_with_the_same_files_does_not_end_the_loop(
    up, folder, tmp_path, seen_between_steps
):
    cluster = up()
    write_table(folder / "a.parquet", np.arange(200))
    with cluster.connect("w") as worker:
        seen = worker.sparse("seen", 1)
        for count, (step, batch) in enumerate(worker.steps(paceline.FilePass("p", folder, 10))):
            step.push({seen: (ids_of(batch), np.ones(len(batch)))}).wait()
            if count == 3:
                paceline.checkpoint(tmp_path / "saved", cluster.job)
            if count == 9:
                paceline.restore(tmp_path / "saved", cluster.job, replace=True)
                if seen_between_steps:
                    worker.tables()
                    assert worker.rolled_back_at
    assert_array_equal(cluster.observe("seen", range(200)), 1)


def test_what_a_job_remembers_of_a_file_never_changes(up, folder):
    """A pass that one release began must go on in the next: same hash, items and order."""
    write_old(folder / "a.txt", "".join(f"{id}\n" for id in range(12)).encode())
    assert trained(up(), "p", folder, 4, shuffle=1) == [9, 0, 8, 2, 3, 11, 7, 6, 4, 1, 10, 5]


@pytest.mark.parametrize("mode", ["lockstep", 3])
@pytest.mark.parametrize("drop_last", [False, True])
def test_a_fleet_has_one_short_batch_or_drops_it(up, folder, mode, drop_last):
    for first, end in (0, 311), (311, 808), (808, 1013), (1013, 1603):
        write_table(folder / f"{first}.parquet", np.arange(first, end), rows_a_group=50)
        text = "".join(f"{id} {'x' * (id % 50)}\n" for id in range(first, end)).encode()
        write_old(folder / f"{first}.txt", gzip.compress(text) if first % 2 else text)
    cluster = up(mode=mode, min_workers=4, patient=True)
    passes = [
        paceline.FilePass("tables", folder / "*.parquet", 8, shuffle=1, drop_last=drop_last),
        paceline.FilePass("text", folder / "*.txt", 8, shuffle=1, drop_last=drop_last),
        paceline.Pass("items", 1603, 8, chunk=100, shuffle=1, drop_last=drop_last),
    ]

    def train(name):
        with cluster.connect(name) as worker:
            return [[batch for _, batch in skipping(worker.steps(each))] for each in passes]

    with ThreadPoolExecutor(4) as pool:
        tables, text, items = (
            list(chain(*each)) for each in zip(*pool.map(train, "abcd"), strict=True)
        )
    for found in list(map(ids_of, tables)), list(map(ids_of, text)), items:
        assert sorted(map(len, found)) == [3] * (not drop_last) + [8] * 200
        assert len(np.unique(np.concatenate(found))) == (1600 if drop_last else 1603)


@pytest.mark.parametrize("make", [paceline.FilePass, paceline.TablePass])
def test_an_empty_list_of_columns_is_refused(make):
    with pytest.raises(ValueError, match="columns is empty"):
        make("p", "data", 8, columns=[])
