"""Something happens to a file at each point of a short run, and every row is still trained once.

The points are the gaps in a listing, the moments before a file is read, and the steps. A seed picks
a second operation, and the point at which the worker dies.
"""

import gzip
import itertools
import os
import random
import shutil
import threading
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import ids_of, warnings

import paceline
from paceline._files import feed, listing, sources, text


class Died(BaseException):
    pass


class Folder:
    """What a pipeline does. Its files have old times, so that nothing waits for them to rest."""

    def __init__(self, root, kind):
        self.data, self.away, self.kind = root / "data", root / "away", kind
        self.rows, self.writes, self.rotations = 0, 0, 0
        for each in self.data / "in", self.data / "z", self.away:
            each.mkdir(parents=True)
        self.path = self.data / "in" / f"a.{kind}"
        self.write(self.path)
        self.write(self.data / "in" / f"b.{kind}")

    def write(self, path):
        ids, self.rows = range(self.rows, self.rows + 12), self.rows + 12
        if self.kind == "parquet":
            pq.write_table(pa.table({"id": ids}), path, row_group_size=4)
        else:
            lines = "".join(f"{id} {'x' * (id % 5)} clicked\n" for id in ids).encode()
            with path.open("ab") as file:
                file.write(gzip.compress(lines) if self.kind == "gz" else lines)
        self.age(path)

    def age(self, path):
        self.writes += 1
        os.utime(path, (self.writes, self.writes))

    def rename(self):
        self.path = self.path.rename(self.path.with_name(f"r{self.path.name}"))

    def move(self):
        other = "z" if self.path.parent.name == "in" else "in"
        self.path = self.path.rename(self.data / other / self.path.name)

    def link(self):
        os.link(self.path, self.data / "z" / f"link{self.writes}.{self.kind}")
        self.writes += 1

    def copy_over(self):
        shutil.copy2(self.path, self.away / "copy")
        (self.away / "copy").rename(self.path)

    def arrive(self):
        self.write(self.data / "in" / f"new{self.rows}.{self.kind}")

    def grow(self):
        self.write(self.path)

    def shift(self):
        for number in range(self.rotations, 0, -1):
            for old in self.path.parent.glob(f"{self.path.name}.{number}*"):
                old.rename(old.with_name(old.name.replace(f".{number}", f".{number + 1}")))
        self.rotations += 1
        return self.path.with_name(f"{self.path.name}.1")

    def rotate(self):
        self.path.rename(self.shift())
        self.grow()

    def grow_and_rotate(self):
        self.grow()
        self.rotate()

    def copy_and_truncate(self):
        self.grow()
        self.age(shutil.copy(self.path, self.shift()))
        os.truncate(self.path, 0)
        self.grow()

    def rotate_and_compress(self):
        self.grow()
        packed = self.path.with_name(f"{self.shift().name}.gz")
        packed.write_bytes(gzip.compress(self.path.read_bytes()))
        self.age(packed)
        self.path.unlink()
        self.grow()

    def leave(self):
        """It is put back before anything else happens to it."""
        self.path.rename(self.away / "gone")

    def come_back(self):
        with suppress(FileNotFoundError):
            (self.away / "gone").rename(self.path)


ANY = ["rename", "move", "link", "copy_over", "arrive", "leave"]
OF_TEXT = [*ANY, "grow", "rotate", "grow_and_rotate"]
OPERATIONS = {
    "parquet": ANY,
    "gz": OF_TEXT,
    "log": [*OF_TEXT, "copy_and_truncate", "rotate_and_compress"],
}
COPYING = {"copy_and_truncate", "rotate_and_compress"}
# These leave a copy under a name that the pass has never seen, which is a new file.
CLASHES = {"link": {"copy_over", *COPYING}, "rename": COPYING, "move": COPYING}


class Run:
    def __init__(self, folder, plan):
        self.folder, self.plan, self.points, self.trained = folder, plan, 0, []

    def point(self):
        if threading.current_thread() is not threading.main_thread():
            return
        self.points += 1
        for action in self.plan.pop(self.points, ()):
            if action == "die":
                raise Died
            self.folder.come_back()
            getattr(self.folder, action)()

    def train(self, cluster, name):
        files = paceline.FilePass(name, self.folder.data, 5, shuffle=1)
        with suppress(Died), cluster.connect("w") as worker:
            for step, batch in worker.steps(files, timeout=60):
                self.point()
                step.push().wait(60)
                self.trained += ids_of(batch)


@pytest.mark.parametrize(
    ("kind", "operation"), [(kind, each) for kind in OPERATIONS for each in OPERATIONS[kind]]
)
def test_each_row_is_trained_once(up, tmp_path, monkeypatch, kind, operation):
    cluster, rng = up(shards=1, replicas=1, durability="memory"), random.Random(kind + operation)

    def after(function):
        def disturbed(*arguments):
            result = function(*arguments)
            run.point()
            return result

        return disturbed

    def find_files(*arguments, find=listing.find_files):
        for found in find(*arguments):
            yield found
            run.point()

    monkeypatch.setattr(listing, "find_files", find_files)
    monkeypatch.setattr(listing, "open_file", after(listing.open_file))
    monkeypatch.setattr(sources, "Overlap", after(sources.Overlap))
    monkeypatch.setattr(text, "_TEXT_PIECE_BYTES", 61)
    monkeypatch.setattr(text, "_PACKED_PIECE_BYTES", 61)
    monkeypatch.setattr(feed, "_POLL_SECONDS", 0.01)

    run = Run(Folder(tmp_path / "calm", kind), {})
    run.train(cluster, "calm")
    assert sorted(run.trained) == list(range(run.folder.rows))
    points = run.points
    seconds = sorted(set(OPERATIONS[kind]) - CLASHES.get(operation, set()))
    for point, is_alone in itertools.product(range(1, points + 1), (True, False)):
        plan = {point: [operation]}
        if not is_alone:
            plan.setdefault(point + rng.randrange(1, points), []).append(rng.choice(seconds))
            plan.setdefault(rng.randrange(1, 2 * points), []).append("die")
        name, story = f"{point} {is_alone}", str(plan)
        run = Run(Folder(tmp_path / name, kind), plan)
        for _ in range(3):
            run.train(cluster, name)
        run.plan = {}
        run.folder.come_back()
        run.train(cluster, name)
        assert sorted(run.trained) == list(range(run.folder.rows)), story
        assert not warnings(cluster), story
