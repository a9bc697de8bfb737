"""Files with a new hash that have grown or moved from one that the pass has taken."""

import gzip
import os
import shutil

import pytest
from data_files import batches, events, first_batch, lines, trained, warnings, write, write_old

import paceline
from paceline._files import text as text_files


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def cluster(up):
    return up(shards=1, replicas=1)


@pytest.mark.parametrize("shuffle", [None, 1])
@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_a_short_log_that_grows_and_moves_is_finished_and_set_aside(
    cluster, folder, monkeypatch, capfd, pack, shuffle
):
    """Each of its forms is gone before it is all trained."""
    monkeypatch.setattr(text_files, "_PIECE_BYTES", 97)
    found, options = [], {"shuffle": shuffle, "header": True}
    for end in 100, 200, 2000:
        shutil.rmtree(folder, ignore_errors=True)
        write_old(folder / f"log{end}", pack(b"id\n" + lines(0, end)))
        found += first_batch(cluster, "p", folder, 20, **options)
    assert sorted(found + trained(cluster, "p", folder, 500, **options)) == list(range(100))
    assert f"without {folder}/log2000, which begins with" in events(cluster)
    assert "`paceline admit p FILE` trains it" in capfd.readouterr().err
    paceline.admit("p", "log2000", cluster.job)
    assert sorted(trained(cluster, "p", folder, 500, **options)) == list(range(2000))


@pytest.mark.parametrize("cut", [1, 2])
def test_a_short_log_is_known_though_its_last_line_has_grown(cluster, folder, monkeypatch, cut):
    monkeypatch.setattr("paceline._files.resting.REST_SECONDS", 0.1)
    write_old(folder / "a", lines(0, 100)[:-cut])
    assert len(trained(cluster, "p", folder, 500)) == 100
    write_old(folder / "b", lines(0, 110))
    assert trained(cluster, "p", folder, 500) == []
    assert "b (begins with all" in warnings(cluster)


@pytest.mark.parametrize("is_retired", [False, True])
def test_lines_that_were_set_aside_are_not_skipped(cluster, folder, is_retired):
    write(folder / "other", -1, 0)
    for end, new in (100, range(-1, 100)), (110, ()):
        write(folder / "log", 0, end)
        assert sorted(trained(cluster, "p", folder, 500)) == list(new)
    if is_retired:
        paceline.retire("p", "log", cluster.job)
    write(folder / "log.1", 0, 120)
    assert trained(cluster, "p", folder, 500) == []
    paceline.admit("p", "log.1", cluster.job)
    assert trained(cluster, "p", folder, 500) == list(range(120))


def test_lines_that_admit_passed_over_are_not_skipped(cluster, folder):
    write(folder / "other", -1, 0)
    for first in 0, 100, 300:
        write(folder / "log", first, first + 100)
        trained(cluster, "p", folder, 500)
    paceline.admit("p", "log", cluster.job)
    write(folder / "log.1", 100, 300)
    assert trained(cluster, "p", folder, 500) == list(range(300, 400))
    paceline.admit("p", "log.1", cluster.job)
    assert trained(cluster, "p", folder, 500) == list(range(100, 300))


def test_admit_takes_all_of_a_short_log_that_has_grown_at_its_path(cluster, folder):
    write(folder / "other", -1, 0)
    for end in 100, 110:
        write(folder / "log", 0, end)
        trained(cluster, "p", folder, 500)
    paceline.admit("p", "log", cluster.job)
    assert trained(cluster, "p", folder, 500) == list(range(110))


@pytest.mark.parametrize(
    "start",
    [
        b"7" * 50 + b"\n",
        b"1\n0\n1\n",
        b"1\n" * 99,
        b"#Version: 1.0\n#Fields: " + b"a " * 30 + b"\n",
    ],
    ids=["header", "few", "equal", "banner"],
)
def test_a_start_that_proves_nothing_is_trained(cluster, folder, start):
    for name, data in ("a", start), ("b", start + b"5\n"):
        write_old(folder / name, data)
        assert batches(cluster, "p", folder, 500) == [data.decode().splitlines()]


@pytest.mark.parametrize("row", [b"%d " + b"x" * 5000, b"0" * 5000 + b"%d"], ids=["own", "shared"])
def test_wide_text_that_0_8_0_took_is_known_when_it_has_grown(cluster, folder, monkeypatch, row):
    def put(name, first, end):
        write_old(folder / name, b"".join(row % id + b"\n" for id in range(first, end)))

    def as_0_8_0(start):
        return text_files.number_of(start.partition(b"\n")[2][:4096])

    put("a", 0, 10)
    with monkeypatch.context() as patch:
        patch.setattr(text_files, "_opening_of", as_0_8_0)
        assert len(batches(cluster, "p", folder, 50)[0]) == 10
    put("grown", 0, 11)
    put("new", 20, 25)
    assert list(map(len, batches(cluster, "p", folder, 50))) == [5]
    assert "grown (begins as another file" in warnings(cluster)


@pytest.mark.parametrize("link", [shutil.copy, os.link, os.symlink])
def test_equal_parquet_is_new_in_the_next_days_partition(cluster, folder, tmp_path, link):
    write(tmp_path / "blob.parquet", 0, 3)
    for day in 1, 2:
        shutil.rmtree(folder, ignore_errors=True)
        (folder / f"day={day}").mkdir(parents=True)
        link(tmp_path / "blob.parquet", folder / f"day={day}" / "a.parquet")
        assert trained(cluster, "p", folder, 8) == [0, 1, 2]
