"""The five rules of docs/data.md, one habit at a time. test_file_histories.py mixes the habits."""

import itertools
import json
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import (
    batches,
    events,
    first_batch,
    ids_of,
    lines,
    trained,
    warnings,
    write,
    write_old,
)
from skips import skipping

import paceline
from paceline._files import reading, resting
from paceline._files import text as text_files


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def cluster(up):
    return up(shards=1, replicas=1)


@pytest.fixture
def read_through(monkeypatch):
    """The names of the files that get their first read."""
    names, read = [], reading.Reader.read_through

    def counted(self, file, *rest):
        names.append(file.path.name)
        return read(self, file, *rest)

    monkeypatch.setattr(reading.Reader, "read_through", counted)
    return names


def span(first, end):
    return list(range(first, end))


# Rule 1: a file is the hash of its bytes.


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_a_lookalike_of_a_deleted_file_is_told_from_it(cluster, folder, kind):
    """It has the same name, time, size and ends. Text also has the same opening, so it is named."""

    def deliver(day):
        ids = [*range(20_000), day, *range(20_000)]
        write_old(
            path := folder / str(day) / f"a.{kind}", "".join(f"{id}\n" for id in ids).encode()
        )
        if kind == "parquet":
            pq.write_table(pa.table({"id": ids}), path, compression=None, use_dictionary=False)
            os.utime(path, (0, 0))
        return ids

    first = deliver(1)
    assert first_batch(cluster, "p", folder, 50_000) == first
    shutil.rmtree(folder / "1")
    second = deliver(2)
    if kind == "csv":
        with pytest.raises(ValueError, match=r"2/a\.csv begins as another file"):
            trained(cluster, "p", folder, 50_000)
        paceline.admit("p", "a.csv", cluster.job)
    assert trained(cluster, "p", folder, 50_000) == second


def test_workers_share_the_first_reads_and_a_restart_needs_none(up, folder, read_through):
    cluster, names = (
        up(min_workers=3, patient=True),
        [f"{first:04}.csv" for first in range(0, 1200, 2)],
    )
    for name in names:
        write(folder / name, int(name[:4]), int(name[:4]) + 2)
    with ThreadPoolExecutor(3) as pool:
        found = list(pool.map(lambda _: trained(cluster, "p", folder, 100), range(3)))
    assert sorted(id for ids in found for id in ids) == span(0, 1200)
    assert sorted(read_through) == names
    os.chmod(folder / names[0], 0o600)
    assert trained(cluster, "p", folder, 100) == trained(cluster, "p", folder, 100) == []
    assert read_through[len(names) :] == names[:1]


def test_batches_stay_whole_and_in_order_while_later_files_are_hashed(cluster, folder, monkeypatch):
    monkeypatch.setattr("paceline._files.folder._FILES_A_CLAIM", 1)
    monkeypatch.setattr("paceline._files.supply._SECONDS_TO_HOLD_THE_CLOCK", 0)
    for first in range(0, 75, 15):
        write(folder / f"{first:02}.parquet", first, first + 15)
    found, read = [], reading.Reader.read_through

    def once_the_others_are_trained(self, file, kind, with_former_keys, pulse):
        while len(found) < int(file.path.stem) // 10:
            pulse()
            time.sleep(0.01)
        return read(self, file, kind, with_former_keys, pulse)

    monkeypatch.setattr(reading.Reader, "read_through", once_the_others_are_trained)
    with cluster.connect("w") as worker:
        for _, batch in skipping(worker.steps(paceline.FilePass("p", folder, 10, drop_last=True))):
            found.append(ids_of(batch))
    assert found == [span(first, first + 10) for first in range(0, 70, 10)]


def test_hashing_stays_a_bounded_way_ahead_of_the_steps(cluster, folder, monkeypatch, read_through):
    """A batch that needs more files than that still gets them."""
    monkeypatch.setattr("paceline._files.folder._FILES_A_CLAIM", 1)
    monkeypatch.setattr("paceline._files.survey._MOST_OPEN_PARTS", 3)
    monkeypatch.setattr("paceline._files.survey._SECONDS_BETWEEN_PEEKS", 0.01)
    for first in range(30):
        write(folder / f"{first:02}.csv", first, first + 1)
    assert first_batch(cluster, "p", folder, 1) == [0]
    assert len(read_through) < 30
    assert list(map(len, batches(cluster, "p", folder, 10))) == [10, 10, 9]


READS_FOR_EVER = """
import sys, time, paceline
from paceline._files.reading import Reader
Reader.read_through = lambda *_: (print(flush=True), time.sleep(600))
with paceline.connect() as worker:
    list(worker.steps(paceline.FilePass("p", sys.argv[1], 8)))
"""


def test_the_files_of_a_worker_that_dies_while_it_hashes_go_to_another(cluster, folder):
    write(folder / "a.csv", 0, 5)
    with cluster.python("-c", READS_FOR_EVER, folder) as doomed:
        doomed.stdout.readline()
        doomed.kill()
    assert trained(cluster, "p", folder, 8) == span(0, 5)


# Rule 2: known bytes are never taken again.


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_a_copy_is_named_once_and_trained_only_if_it_is_admitted(cluster, folder, kind):
    """It is seen together with its original, before any of that is trained."""
    first, copy = folder / f"a.{kind}", folder / f"b.{kind}"
    write(first, 0, 3)
    shutil.copy2(first, copy)
    assert trained(cluster, "p", folder, 8) == [0, 1, 2]
    os.utime(copy, (5, 5))
    assert trained(cluster, "p", folder, 8) == []
    assert events(cluster).count(f"{copy}, which is a copy") == 1
    assert not warnings(cluster)
    with pytest.raises(ValueError, match=r"no file 'a\.\w+' to admit"):
        paceline.admit("p", first.name, cluster.job)
    assert paceline.admit("p", copy.name, cluster.job)["admitted"] == str(copy)
    with pytest.raises(ValueError, match="to admit"):
        paceline.admit("p", copy.name, cluster.job)
    assert trained(cluster, "p", folder, 8) == [0, 1, 2]


def test_a_copy_that_is_moved_over_its_original_and_renamed_is_not_trained(cluster, folder):
    write(folder / "a.csv", 0, 100)
    assert trained(cluster, "p", folder, 100) == span(0, 100)
    shutil.copy2(folder / "a.csv", folder / "b.csv")
    for old, new in ("b", "b"), ("b", "a"), ("a", "c"):
        (folder / f"{old}.csv").rename(folder / f"{new}.csv")
        assert trained(cluster, "p", folder, 100) == []


@pytest.mark.parametrize("shuffle", [None, 1])
@pytest.mark.parametrize("names", [("a.gz", "a.csv"), ("a.csv", "old/a.gz")])
def test_half_trained_text_goes_on_once_it_is_packed_or_unpacked(
    cluster, folder, monkeypatch, names, shuffle
):
    monkeypatch.setattr(text_files, "_PIECE_BYTES", 97)
    write(folder / names[0], 0, 500)
    found = first_batch(cluster, "p", folder, 130, shuffle=shuffle)
    (folder / names[0]).unlink()
    write(folder / names[1], 0, 500)
    assert sorted(found + trained(cluster, "p", folder, 130, shuffle=shuffle)) == span(0, 500)
    write(folder / names[0], 0, 500)
    assert trained(cluster, "p", folder, 130, shuffle=shuffle) == []
    assert not warnings(cluster)


def test_a_half_trained_file_goes_on_from_a_copy_that_the_pass_had_passed_over(cluster, folder):
    write(folder / "a.csv", 0, 100)
    for name in "bc":
        shutil.copy2(folder / "a.csv", folder / f"{name}.csv")
    found = []
    with cluster.connect("w") as worker:
        for step, batch in worker.steps(paceline.FilePass("p", folder, 10)):
            found += ids_of(batch)
            step.push().wait()
            break
    for name in "ac":
        (folder / f"{name}.csv").unlink()
    assert found + trained(cluster, "p", folder, 10) == span(0, 100)


def test_old_rows_in_a_new_file_are_outside_the_contract(cluster, folder):
    write(folder / "monday.csv", 2000, 4000)
    assert trained(cluster, "p", folder, 9000) == span(2000, 4000)
    write(folder / "both.csv", 0, 4000)
    assert trained(cluster, "p", folder, 9000) == span(0, 4000)


# Rule 3: other bytes at a known path, or with a known opening, are set aside.


@pytest.mark.parametrize("kind", ["parquet", "csv", "gz"])
def test_other_bytes_at_a_known_path_wait_for_the_operator(cluster, folder, capfd, kind):
    """As when an export that stalled is run again."""
    path = folder / f"a.{kind}"
    write(path, 0, 3)
    assert trained(cluster, "p", folder, 8) == [0, 1, 2]
    path.unlink()
    write(path, 1, 5)
    write(folder / f"next.{kind}", 5, 7)
    assert trained(cluster, "p", folder, 8) == [5, 6]
    assert f"{path}, which differs from the file" in capfd.readouterr().err
    assert f"set aside {path} (differs" in warnings(cluster)
    assert "Admitted" in cluster.run("admit", "p", "--all")
    assert trained(cluster, "p", folder, 8) == [1, 2, 3, 4]
    assert not warnings(cluster)


def test_files_whose_copies_came_first_to_a_known_path_all_warn_and_are_admitted(cluster, folder):
    for day in range(3):
        write(folder / f"day{day}.csv", day, day + 1)
        shutil.copy2(folder / f"day{day}.csv", folder / "current.csv")
        assert trained(cluster, "p", folder, 8) == ([] if day else [0])
    assert "day1.csv (is a copy of a file that is set aside" in warnings(cluster)
    cluster.run("admit", "p", "--all")
    assert sorted(trained(cluster, "p", folder, 8)) == [1, 2]
    assert not warnings(cluster)


def test_reuse_paths_turns_off_only_the_test_of_paths(cluster, folder):
    for first in 0, 2000:
        write(folder / "log.1", first, first + 2000)
        assert trained(cluster, "p", folder, 9000, reuse_paths=True) == span(first, first + 2000)
    write(folder / "log.1", 0, 2000)
    assert trained(cluster, "p", folder, 9000, reuse_paths=True) == []
    write(folder / "log.1", 0, 2001)
    with pytest.raises(ValueError, match="begins as another file"):
        trained(cluster, "p", folder, 9000, reuse_paths=True)


@pytest.mark.parametrize("other", [lines(0, 2000), lines(0, 2000) + lines(2001, 3000)], ids=len)
def test_a_copy_that_pauses_and_an_edit_at_another_path_are_set_aside(cluster, folder, other):
    write_old(folder / "a.csv", b"id\n" + lines(0, 3000))
    assert trained(cluster, "p", folder, 9000, header=True) == span(0, 3000)
    write_old(folder / "b.csv", b"ID\n" + other)
    assert trained(cluster, "p", folder, 9000, header=True) == []
    assert "b.csv (begins as another file" in warnings(cluster)


def test_trained_parquet_that_is_damaged_in_another_column_is_named(cluster, folder):
    write(path := folder / "a.parquet", 0, 30)
    assert trained(cluster, "p", folder, 8, columns=["id"]) == span(0, 30)
    at = pq.read_metadata(path).row_group(2).column(1).data_page_offset
    good = path.read_bytes()
    write_old(path, good[:at] + b"\xff\xff" + good[at + 2 :])
    with pytest.raises(ValueError, match="damaged in row group 2"):
        trained(cluster, "p", folder, 8, columns=["id"])


# Rule 4: a file is taken whole or not at all. See also test_bad_files.py.


def test_a_good_copy_beside_damaged_text_is_simply_new(cluster, folder):
    write(folder / "day0.csv", -1, 0)
    write_old(folder / "day1.csv", lines(0, 2000) + b"\xff" + lines(2000, 3000)[1:])
    assert trained(cluster, "p", folder, 9000) == [-1]
    write(folder / "day1.csv.1", 0, 3000)
    assert trained(cluster, "p", folder, 9000) == span(0, 3000)


def test_drop_last_beside_bad_parquet_skips_less_than_a_batch(up, folder):
    cluster = up(min_workers=3, patient=True)
    for first in range(0, 1010, 101):
        write(folder / f"{first}.parquet", first, first + 101)
    for name in "101.parquet", "606.parquet":
        good = (folder / name).read_bytes()
        write_old(folder / name, good[:4] + b"\xff" * 8 + good[12:])
    with ThreadPoolExecutor(3) as pool:
        found = pool.map(lambda _: trained(cluster, "p", folder, 16, drop_last=True), range(3))
    assert len({id for ids in found for id in ids}) == 808 // 16 * 16


# Rule 5: only the operator overrides.


def test_what_was_retired_is_named_when_it_comes_back_and_can_be_admitted(cluster, folder):
    """Its rename goes by way of a copy, as on a mirror."""
    write(folder / "a.gz", 0, 3)
    write(folder / "b.gz", 3, 4)
    assert trained(cluster, "p", folder, 8) == [0, 1, 2, 3]
    write(folder / "a.gz", 10, 13)
    assert trained(cluster, "p", folder, 8) == []
    paceline.retire("p", "a.gz", cluster.job)
    assert not warnings(cluster)
    shutil.copy2(folder / "a.gz", folder / "meant.gz")
    (folder / "a.gz").unlink()
    assert trained(cluster, "p", folder, 8) == []
    assert "meant.gz, which is a copy" in events(cluster)
    paceline.admit("p", "meant.gz", cluster.job)
    assert trained(cluster, "p", folder, 8) == [10, 11, 12]


def test_a_loop_that_waits_trains_what_is_admitted(cluster, folder):
    write(folder / "a.csv", 0, 3)
    shutil.copy2(folder / "a.csv", folder / "b.csv")
    with cluster.connect("w") as worker, ThreadPoolExecutor(1) as pool:
        loop = worker.steps(paceline.FilePass("p", folder, 8, wait=float("inf")))
        step, _ = next(loop)
        step.push().wait()
        pool.submit(paceline.admit, "p", "b.csv", cluster.job)
        assert ids_of(next(loop)[1]) == [0, 1, 2]


def test_a_mistyped_name_begins_no_pass(cluster):
    with pytest.raises(ValueError, match="no pass 'q' is in use"):
        paceline.admit("q", "a.csv", cluster.job)
    assert not cluster.status()["passes"]


# Files that are being written.


@contextmanager
def busy_log(path):
    def append():
        with path.open("ab", buffering=0) as log:
            while not stop.wait(0.02):
                log.write(b"-1\n")

    stop = threading.Event()
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(b"-1\n")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(append)
        try:
            yield
        finally:
            stop.set()


@pytest.fixture
def short_rest(monkeypatch):
    monkeypatch.setattr(resting, "REST_SECONDS", 2.0)


def test_a_loop_names_a_log_that_never_rests_and_ends(cluster, folder, tmp_path, short_rest, capfd):
    with busy_log(folder / "log"):
        write(folder / "log-1", 0, 3)
        assert trained(cluster, "p", folder, 8) == [0, 1, 2]
        assert "log, which is still being written" in capfd.readouterr().err
        assert "log (is still being written" in warnings(cluster)
        paceline.checkpoint(tmp_path / "saved", cluster.job)
        write(folder / "log-2", 3, 6)
        assert trained(cluster, "p", folder, 8) == [3, 4, 5]
        paceline.restore(tmp_path / "saved", cluster.job, replace=True)
        assert trained(cluster, "p", folder, 8) == [3, 4, 5]
    assert "gone" not in events(cluster)


@pytest.mark.parametrize("clock_ahead", [0, 3600, -1200, -13 * 3600])
def test_plain_text_is_taken_once_it_has_rested(cluster, folder, short_rest, clock_ahead):
    write(folder / "a.csv", 0, 3)
    written = time.time()
    os.utime(folder / "a.csv", (written + clock_ahead,) * 2)
    assert trained(cluster, "p", folder, 8) == [0, 1, 2]
    assert time.time() >= written + resting.REST_SECONDS


def test_text_rests_though_its_file_server_is_days_behind(cluster, folder, short_rest, monkeypatch):
    def look(rest, files, look=resting.Rest.look):
        look(rest, files)
        if not writer.ident:
            writer.start()

    def append():
        with open(folder / "a.csv", "ab") as file:
            file.write(lines(3, 6))

    writer = threading.Timer(0.3, append)
    ahead = SimpleNamespace(**vars(time) | {"time": lambda: time.time() + 3 * 24 * 3600})
    monkeypatch.setattr(resting, "time", ahead)
    monkeypatch.setattr(resting.Rest, "look", look)
    folder.mkdir()
    (folder / "a.csv").write_bytes(lines(0, 3))
    assert trained(cluster, "p", folder, 8) == span(0, 6)


# Paths.


@pytest.mark.parametrize("earlier", [None, ["id", "state"]])
def test_a_move_under_a_key_that_is_left_out_later_is_named_with_no_further_read(
    cluster, folder, read_through, monkeypatch, earlier
):
    write(folder / "state=new/day=1/a.parquet", 0, 30)
    first = first_batch(cluster, "p", folder, 8, columns=earlier)
    assert sorted(first + trained(cluster, "p", folder, 8, columns=["id"])) == span(0, 30)
    assert trained(cluster, "p", folder, 8, columns=["id", "other"]) == []
    assert read_through == ["a.parquet"]
    (folder / "state=new").rename(folder / "state=done")
    write(folder / "state=new/day=1/b.parquet", 30, 40)
    monkeypatch.delattr(reading.Reader, "_verify")  # Training it takes no second hash.
    assert trained(cluster, "p", folder, 8, columns=["id"]) == span(30, 40)
    assert "state=done/day=1/a.parquet (has the bytes of" in warnings(cluster)


def test_equal_files_in_two_partitions_are_both_trained_by_a_moving_window(cluster, folder):
    for shop in 1, 2:
        write(folder / f"shop={shop}" / "a.parquet", 0, 30)
    for shop in 1, 2:
        window = [("shop", "=", shop)]
        assert trained(cluster, "p", folder, 8, columns=["id"], filters=window) == span(0, 30)
    assert not warnings(cluster)


def test_an_equal_file_that_follows_a_deleted_one_awaits_a_verdict(cluster, folder):
    write(folder / "day=1/a.parquet", 0, 30)
    trained(cluster, "p", folder, 8, columns=["id"])
    shutil.rmtree(folder / "day=1")
    write(folder / "day=2/a.parquet", 0, 30)
    write(folder / "day=2/b.parquet", 30, 40)
    assert trained(cluster, "p", folder, 8, columns=["id"]) == span(30, 40)
    assert "day=2/a.parquet (has the bytes of" in warnings(cluster)
    paceline.admit("p", "day=2/a.parquet", cluster.job)
    assert trained(cluster, "p", folder, 8, columns=["id"]) == span(0, 30)


@pytest.mark.parametrize("to", ["state=done", "done"])
def test_unfinished_files_are_followed_into_another_partition(cluster, folder, to):
    write(folder / "state=new/a.parquet", 0, 30)
    write(folder / "state=new/b.parquet", 30, 60)
    options = {"columns": ["id"], "shuffle": 1}
    first = first_batch(cluster, "p", folder, 8, **options)
    (folder / "state=new").rename(folder / to)
    assert sorted(first + trained(cluster, "p", folder, 8, **options)) == span(0, 60)
    assert not warnings(cluster)


def test_columns_cost_the_record_of_a_pass_no_room(folder, tmp_path):
    for part in range(200):
        write(folder / "day=1" / f"{part}.parquet", part, part + 1)
    sizes = []
    for name, columns in ("with", ["id", "day"]), ("without", ["id"]):
        with paceline.local_cluster(1, replicas=1) as job:
            trained(SimpleNamespace(job=job), "p", folder, 100, columns=columns)
            paceline.checkpoint(tmp_path / name, job)
        sizes.append((tmp_path / name / "index").stat().st_size)
    assert sizes[1] < sizes[0] + 200 * 8


def test_a_linked_partition_keeps_its_column_under_a_path_with_dots(cluster, folder, tmp_path):
    write(tmp_path / "store" / "a.parquet", 0, 2)
    folder.mkdir()
    (folder / "day=1").symlink_to(tmp_path / "store")
    place = tmp_path / "store" / ".." / folder.name
    (batch,) = batches(cluster, "p", place, 8, columns=["id", "day"])
    assert batch["day"].to_pylist() == [1, 1]
    assert paceline.exclude("p", place / "day=1", cluster.job) == [str(folder / "day=1")]


@pytest.mark.parametrize("name", ["a.download", "a.part", "a~", "q1.partial/a.txt", "q.temp/a.txt"])
def test_a_name_that_may_be_finished_is_named(cluster, folder, name, capfd):
    write(folder / "0.txt", 0, 3)
    write(folder / name, 3, 6)
    assert trained(cluster, "p", folder, 8) == span(0, 3)
    skipped = folder / Path(name).parts[0]
    assert f"{skipped}, which is named as if" in capfd.readouterr().err
    assert str(skipped) in warnings(cluster)
    (folder / "0.txt").unlink()
    assert trained(cluster, "p", folder, 8) == []
    skipped.rename(folder / "whole")
    assert trained(cluster, "p", folder, 8) == span(3, 6)
    assert not warnings(cluster)


def test_a_partition_whose_key_begins_with_an_underscore_is_trained(cluster, folder):
    write(folder / "_day=1" / "a.parquet", 0, 2)
    write(folder / "_temporary" / "_day=1" / "a.parquet", 2, 4)
    for name, place in ("folder", folder), ("pattern", f"{folder}/**/*.parquet"):
        (batch,) = batches(cluster, name, place, 8, columns=["id", "_day"])
        assert batch.to_pydict() == {"id": [0, 1], "_day": [1, 1]}


@pytest.mark.parametrize("link", [os.link, os.symlink])
def test_links_to_one_file_in_two_partitions_are_two_files(cluster, folder, tmp_path, link):
    write(tmp_path / "blob.parquet", 0, 1)
    for name in "day=1", "day=2", "latest":
        (folder / name).mkdir(parents=True)
        link(tmp_path / "blob.parquet", folder / name / "a.parquet")
    assert batches(cluster, "p", folder, 8)[0]["day"].to_pylist() == [1, 2]


@pytest.mark.parametrize(
    ("real", "links", "days"),
    [
        ("t/day=1", {"hop": "t/day=1/a.parquet", "t/day=0/a.parquet": "hop"}, [1]),
        ("real/day=1", {"t": "real", "real/day=0": "real/day=1"}, [1]),
        ("cold", {"t/day=1": "cold", "t/day=0": "t/day=1"}, [1]),
        ("cold", {"t/day=1": "cold", "t/day=2": "cold"}, [1, 2]),
    ],
)
def test_only_a_link_that_leads_through_a_partition_is_its_alias(
    cluster, tmp_path, real, links, days
):
    write(tmp_path / real / "a.parquet", 0, 1)
    for link, target in links.items():
        (tmp_path / link).parent.mkdir(exist_ok=True)
        (tmp_path / link).symlink_to(tmp_path / target)
    assert [it["day"].to_pylist() for it in batches(cluster, "p", tmp_path / "t", 8)] == [days]


@pytest.mark.parametrize("alias", ["day=0", "day=latest"])
@pytest.mark.parametrize("is_of_folder", [True, False])
def test_a_link_into_another_partition_is_no_second_file(cluster, folder, alias, is_of_folder):
    write(folder / "day=1" / "a.parquet", 0, 3)
    if is_of_folder:
        (folder / alias).symlink_to("day=1")
    else:
        (folder / alias).mkdir()
        (folder / alias / "a.parquet").symlink_to("../day=1/a.parquet")
    assert [it["day"].to_pylist() for it in batches(cluster, "p", folder, 8)] == [[1, 1, 1]]


def test_a_link_to_nothing_is_named_until_its_file_comes(cluster, folder, tmp_path):
    write(folder / "a.csv", 0, 1)
    (folder / "b.csv").symlink_to(tmp_path / "unfetched")
    assert trained(cluster, "p", folder, 8) == [0]
    assert "b.csv (is a link to a file that is not there" in warnings(cluster)
    write(tmp_path / "unfetched", 1, 2)
    assert trained(cluster, "p", folder, 8) == [1]
    assert not warnings(cluster)


def test_a_file_below_a_partitions_subfolder_is_known_in_a_copy_of_its_table(cluster, tmp_path):
    file = Path("site=a/raw/day=1/bucket0/a.parquet")
    table, copy = tmp_path / "run=1" / "clicks", tmp_path / "run=2" / "clicks"
    write(table / file, 0, 3)
    shutil.copytree(table, copy)
    for first, later in itertools.permutations([file, *file.parents], 2):
        name = f"{len(first.parts)}-{len(later.parts)}"
        assert trained(cluster, name, table / first, 8) == [0, 1, 2]
        assert trained(cluster, name, copy / later, 8) == []
    assert not warnings(cluster)


def test_equal_bytes_below_another_partitions_subfolder_are_new(cluster, folder):
    write(folder / "day=1" / "bucket0" / "a.parquet", 0, 3)
    assert trained(cluster, "p", folder / "day=1", 8) == [0, 1, 2]
    shutil.copytree(folder / "day=1", folder / "day=2")
    moved = folder.rename(folder.with_name("moved"))
    assert [it["day"].to_pylist() for it in batches(cluster, "p", moved, 8)] == [[2, 2, 2]]


@pytest.mark.parametrize(("first", "later"), [("day=1", ""), ("", "day=1")])
def test_a_half_trained_file_goes_on_from_another_level_of_its_table(cluster, folder, first, later):
    write(folder / "day=1" / "bucket0" / "a.parquet", 0, 30)
    with paceline.connect(cluster.job) as worker:
        for step, _ in worker.steps(paceline.FilePass("p", folder / first, 8)):
            step.push().wait(60)
            break
    moved = folder.rename(folder.with_name("moved"))
    assert trained(cluster, "p", moved / later, 8) == span(8, 30)
    assert not warnings(cluster)


def test_a_url_is_refused_at_once():
    for place in "abfs://bucket/clicks", ["clicks", "gs://bucket/clicks"]:
        with pytest.raises(ValueError, match="://bucket/clicks"):
            paceline.FilePass("p", place, 8, wait=60)


def test_a_name_that_is_not_utf_8_is_trained(cluster, folder):
    write(folder / os.fsdecode(b"caf\xe9.csv"), 0, 3)
    assert sorted(trained(cluster, "p", folder, 8, shuffle=1)) == [0, 1, 2]


def test_a_delta_table_is_refused_unless_the_pass_gets_a_list_of_its_files(cluster, tmp_path):
    folder = tmp_path / "table"
    write(folder / "day=1" / "a.parquet", 0, 3)
    (folder / "_delta_log").mkdir()
    for place in tmp_path / "tab*", folder, folder / "day=1", f"{folder}/*/*.parquet":
        with pytest.raises(ValueError, match=r"table is a Delta table.*paceline\.TablePass"):
            trained(cluster, "p", place, 8)
    assert trained(cluster, "q", [folder / "day=1" / "a.parquet"], 8) == [0, 1, 2]


def test_a_pass_stays_over_parquet_when_only_a_manifest_is_left(cluster, folder):
    write(folder / "a.parquet", 0, 30)
    write_old(folder / "MANIFEST", b"1\n")
    assert trained(cluster, "p", folder, 8) == span(0, 30)
    (folder / "a.parquet").unlink()
    with pytest.raises(ValueError, match="MANIFEST is not Parquet"):
        trained(cluster, "p", folder, 8)
    write(folder / "b.parquet", 30, 31)
    assert trained(cluster, "p", folder, 8) == [30]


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


def test_a_file_may_be_renamed_while_it_is_read(up, tmp_path, capfd):
    folder, found = tmp_path / "data", []
    write(folder / "0.parquet", 0, 100)
    with up().connect("w") as worker:
        for count, (_, batch) in enumerate(
            skipping(worker.steps(paceline.FilePass("p", folder, 10)))
        ):
            found += ids_of(batch)
            (folder / f"{count}.parquet").rename(folder / f"{count + 1}.parquet")
    assert found == list(range(100))
    assert "goes on without" not in capfd.readouterr().err


def test_unfinished_copies_are_left_alone(up, tmp_path):
    folder = tmp_path / "data"
    write(folder / "a.csv", 0, 3)
    for suffix in "._COPYING_", ".partial", ".crdownload", ".filepart", "_.gstmp", ".TMP":
        write_old(folder / f"b.csv{suffix}", b"3\n4")
    assert trained(up(), "p", folder, 8) == [0, 1, 2]


def test_a_spark_stream_is_read_by_its_log(up, tmp_path):
    folder = tmp_path / "stream"
    write(folder / "day=1" / "a.parquet", 0, 3)
    write(folder / "day=1" / "orphan.parquet", 3, 6)
    entry = json.dumps({"path": "file:///elsewhere/stream/day=1/a.parquet", "action": "add"})
    write_old(folder / "_spark_metadata" / "0", f"v1\n{entry}".encode())
    assert trained(up(), "p", folder, 8) == [0, 1, 2]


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
