"""A pass that waits trains the lines of a log that never rests, and none twice."""

import gzip
import os
import shutil

import pytest
from data_files import ids_of, trained, warnings, write_old

import paceline
from paceline._files import feed, growth, listing

LINES_A_LOOK = 30


def lines(ids):
    return "".join(f"{id} clicked\n" for id in ids).encode()


@pytest.fixture
def follow(monkeypatch):
    """Trains with `wait`, while each look at the files finds one more of `writes` done.

    Only a file with an old time is at rest, as `path` is after the last.
    """
    monkeypatch.setattr(listing, "QUIET_SECONDS", 1e6)
    monkeypatch.setattr(listing, "_STALL_SECONDS", 1e6)
    monkeypatch.setattr(growth, "_SECONDS_BETWEEN_CUTS", 0)
    monkeypatch.setattr(feed, "_POLL_SECONDS", 0.001)

    def run(cluster, path, writes, **options):
        early, late, is_busy = [], [], True

        def find_files(*arguments, find=listing.find_files):
            nonlocal is_busy
            if is_busy and next(writes, "done") == "done":
                is_busy = False
                os.utime(path, (1, 1))
            return find(*arguments)

        files = paceline.FilePass("p", path.parent, 10, **{"wait": 0.001} | options)
        with monkeypatch.context() as patch, cluster.connect("w") as worker:
            patch.setattr(listing, "find_files", find_files)
            for _, batch in worker.steps(files, timeout=60):
                (early if is_busy else late).extend(ids_of(batch))
        return early, late

    return run


def appends(path, ids):
    """They end in mid-line, as a buffered writer's do."""
    data, block = lines(ids), 11 * LINES_A_LOOK + 1
    path.parent.mkdir(exist_ok=True)
    for first in range(0, len(data), block):
        with path.open("ab") as file:
            file.write(data[first : first + block])
        yield


@pytest.mark.parametrize("shuffle", [None, 0])
def test_lines_are_trained_as_they_come(up, tmp_path, follow, shuffle):
    cluster, log = up(), tmp_path / "data" / "log"
    early, late = follow(cluster, log, appends(log, range(3000)), shuffle=shuffle)
    assert len(early) > 2500
    assert sorted(early + late) == list(range(3000))
    log.rename(log.with_name("moved"))
    assert trained(cluster, "p", log.parent, 10, shuffle=shuffle) == []
    assert not warnings(cluster)


@pytest.mark.parametrize("options", [{"wait": 0}, {"drop_last": True}])
def test_a_pass_that_wants_whole_batches_waits_for_the_whole_file(up, tmp_path, follow, options):
    log = tmp_path / "data" / "log"
    assert follow(up(), log, appends(log, range(300)), **options) == ([], list(range(300)))


@pytest.mark.parametrize("how", ["rename", "copy", "compress"])
def test_it_may_be_rotated(up, tmp_path, follow, how):
    cluster, log = up(), tmp_path / "data" / "log"

    def writes():
        for day in range(3):
            yield from appends(log, range(1000 * day, 1000 * day + 1000))
            old = log.with_name(f"log.{day}")
            if how == "rename":
                log.rename(old)
            elif how == "copy":
                shutil.copy(log, old)
            else:
                (old := log.with_name(f"log.{day}.gz")).write_bytes(gzip.compress(log.read_bytes()))
            os.utime(old, (day, day))
            log.write_bytes(b"")

    early, late = follow(cluster, log, writes())
    assert len(early) > 2500
    assert sorted(early + late) == list(range(3000))
    assert not warnings(cluster)


def test_its_archive_may_come_long_after(up, tmp_path, follow):
    cluster, log = up(), tmp_path / "data" / "log"
    write_old(log, lines(range(100)))
    assert trained(cluster, "p", log.parent, 10) == list(range(100))
    write_old(log.with_name("log.1.tmp"), gzip.compress(lines(range(120))))
    write_old(log.with_name("log.old"), log.read_bytes())
    log.unlink()
    early, late = follow(cluster, log, appends(log, range(1000, 4000)))
    log.with_name("log.old").unlink()
    log.with_name("log.1.tmp").rename(log.with_name("log.1.gz"))
    late += trained(cluster, "p", log.parent, 10)
    assert sorted(early + late) == [*range(100, 120), *range(1000, 4000)]


@pytest.mark.parametrize("original", ["stays", "is gone"])
def test_a_slow_copy_of_trained_text_is_no_log(up, tmp_path, follow, original):
    cluster, path = up(), tmp_path / "data" / "log"
    write_old(path, lines(range(1000)))
    assert trained(cluster, "p", path.parent, 10) == list(range(1000))
    copy = path.with_name("log.1")
    if original == "is gone":
        path.unlink()
        copy = tmp_path / "other" / "log"
    assert follow(cluster, copy, appends(copy, range(1000))) == ([], [])


def test_a_slow_edit_is_set_aside(up, tmp_path, follow):
    cluster, path = up(), tmp_path / "data" / "log"
    write_old(path, lines(range(1000)))
    write_old(path.with_name("other"), lines([-1]))
    assert len(trained(cluster, "p", path.parent, 10)) == 1001
    path.unlink()

    def writes():
        yield from appends(path, range(1, 1000))
        # Had its first lines been taken in, the rest could pass for their growth.
        assert not warnings(cluster)

    assert follow(cluster, path, writes()) == ([], [])
    assert "log (has changed since it was trained" in warnings(cluster)


def test_a_download_in_ranges_is_no_log(up, tmp_path, follow):
    cluster, path, data = up(), tmp_path / "data" / "a.csv", lines(range(2000))
    write_old(path, b"")

    def writes():
        half = len(data) // 2
        for done in [*range(200, half, 500), half + 1]:
            path.write_bytes(data[:done][:half].ljust(half, b"\0") + data[half : half + done])
            yield

    early, late = follow(cluster, path, writes())
    assert sorted(early + late) == list(range(2000))
    assert not warnings(cluster)
