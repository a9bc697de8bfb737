"""Draws moves, spellings, windows, exclusions and rollbacks over files with marked rows.

Each row is trained once, or its file is named, and no excluded row survives an accepted rollback.
BAD_DAYS=FIRST:END draws other histories.
"""

import os
import random
from contextlib import suppress

import numpy as np
import pytest
from data_files import events, warnings, write

import paceline

FIRST, END = map(int, os.environ.get("BAD_DAYS", "0:12").split(":"))
SEEDS_A_CLUSTER, ROWS, DAYS = 6, 4, 4


class History:
    def __init__(self, cluster, home, seed):
        self.cluster, self.job, self.home, self.data = cluster, cluster.job, home, home / "data"
        self.draw, self.name, self.story = random.Random(seed), f"p{seed}", []
        self.columns = self.draw.choice([None, ["id"]])
        self.paths, self.excluded, self.checkpoints = [], set(), []
        self.folders = []  # That are excluded.
        self.data.mkdir(parents=True)

    def play(self):
        self.arrive()
        self.save()
        self.train()
        acts = [self.arrive, self.train] * 3 + [
            self.move,
            self.exclude,
            self.save,
            self.go_back,
        ] * 2
        for _ in range(12):
            self.draw.choice(acts)()
        self.train(filters=None)
        said = warnings(self.cluster, self.name) + events(self.cluster)
        for file, times in enumerate(self.times()):
            assert times == 1 or file in self.excluded or str(self.paths[file]) in said, file

    def note(self, *words):
        self.story.append(" ".join(map(str, words)).replace(str(self.home), ""))

    def spelled(self, path):
        return self.draw.choice([self.data, self.data / ".." / "data"]) / path.relative_to(
            self.data
        )

    def times(self):
        with paceline.observe(self.job) as observer:
            if self.name not in observer.tables():
                return [0] * len(self.paths)
            rows = observer.read({self.name: np.arange(ROWS * len(self.paths))})[self.name]
        rows = rows.reshape(-1, ROWS)
        assert (rows == rows[:, :1]).all()
        assert rows.max() <= 1
        return rows[:, 0].tolist()

    def free_folder(self):
        folders = [self.data / f"day={day}" for day in range(DAYS + len(self.folders))]
        return self.draw.choice([each for each in folders if each not in self.folders])

    def arrive(self):
        file = len(self.paths)
        self.paths.append(self.free_folder() / f"{file}.parquet")
        write(self.paths[file], file * ROWS, (file + 1) * ROWS)
        self.note("arrive", self.paths[file])

    def move(self):
        """Without `columns`, another partition makes a file new, unless it is excluded."""
        file = self.draw.randrange(len(self.paths))
        old = self.paths[file]
        folder = self.free_folder() if self.columns or file in self.excluded else old.parent
        self.paths[file] = folder / f"{file}-{len(self.story)}.parquet"
        folder.mkdir(exist_ok=True)
        old.rename(self.paths[file])
        self.note("move", old, self.paths[file])

    def train(self, **options):
        window = [("day", self.draw.choice(["=", ">=", "<="]), self.draw.randrange(DAYS))]
        options.setdefault("filters", self.draw.choice([None, window]))
        self.note("train", options["filters"])
        before = self.times()
        files = paceline.FilePass(
            self.name, self.spelled(self.data), 3, columns=self.columns, **options
        )
        with self.cluster.connect("w") as worker:
            table = worker.sparse(self.name, 1)
            try:
                for step, batch in worker.steps(files):
                    step.push({table: (batch["id"].to_numpy(), np.ones(len(batch)))})
            except paceline.InvalidArgument as error:
                if "found no files" not in str(error) and "can train no file" not in str(error):
                    raise
        after = self.times()
        assert all(after[file] == before[file] for file in self.excluded)

    def exclude(self):
        self.train(filters=None)  # So that the pass has seen each file where it is.
        file = self.draw.randrange(len(self.paths))
        path = self.draw.choice([self.paths[file], self.paths[file].parent])
        self.note("exclude", path)
        paceline.exclude(self.name, self.spelled(path), self.job)
        self.folders += [path] * path.is_dir()
        self.excluded |= {at for at, each in enumerate(self.paths) if each.is_relative_to(path)}

    def save(self):
        self.note("save", len(self.checkpoints))
        self.checkpoints.append(self.home / f"saved{len(self.checkpoints)}")
        paceline.checkpoint(self.checkpoints[-1], self.job)

    def go_back(self):
        saved = self.draw.choice(self.checkpoints)
        self.note("go back to", saved)
        try:
            report = paceline.restore(saved, self.job, replace=True)
        except paceline.InvalidArgument as error:
            if "excludes" not in str(error) or saved == self.checkpoints[0]:
                raise
            return
        times = self.times()
        named = report.get("trained_exclusions", {}).get(self.name)
        assert named or not any(times[file] for file in self.excluded)


@pytest.mark.parametrize("first", range(FIRST, END, SEEDS_A_CLUSTER))
def test_each_row_is_trained_once_or_named_and_none_that_is_excluded(up, tmp_path, first):
    cluster = up(patient=True, shards=1, replicas=1, durability="memory")
    for seed in range(first, min(first + SEEDS_A_CLUSTER, END)):
        history = History(cluster, tmp_path / str(seed), seed)
        try:
            history.play()
        except BaseException:
            print(f"seed {seed}, columns {history.columns}:", *history.story, sep="\n  ")
            raise
        with suppress(paceline.InvalidArgument):
            paceline.retire(history.name, job=cluster.job)
