"""A kill, a drop or a rollback at every point of a short run leaves what an undisturbed run does.

Each item has a weight and a row of its own, which its training lowers by its seeded value.
"""

import collections.abc
import contextlib
import dataclasses
import itertools
import subprocess
import sys

import numpy as np
import pytest
import torch
from numpy.testing import assert_array_equal
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt
from paceline._spare import Spares

ITEMS, BATCH, EVERY = 10, 2, 3  # So the second accumulation is short.
VALUES = torch.from_numpy(np.random.default_rng(0).integers(1, 100, ITEMS)).float()


class Killed(Exception):
    pass


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.weights = nn.Parameter(torch.zeros(ITEMS))
        self.rows = nn.Embedding.from_pretrained(torch.zeros(ITEMS, 1), freeze=False)

    def forward(self, ids):
        return ((self.weights[ids] + self.rows(ids)[:, 0]) * VALUES[ids]).sum()


def backward(model, ids, point, scale=lambda loss: loss):
    point()
    ids += 1  # A script may prepare its batch in place.
    scale(model(ids - 1)).backward()
    point()


def batches_from(first, end=ITEMS):
    return DataLoader(range(first, end), BATCH)


def a_pass():
    shared = paceline.Pass("day", ITEMS, BATCH, shuffle=1, fingerprint="items")
    return DataLoader(range(ITEMS), batch_sampler=shared)


class Fresh(collections.abc.Sequence):
    """As a list of batches, which a script may change in place."""

    def __len__(self):
        return ITEMS // BATCH

    def __getitem__(self, at):
        return torch.arange(ITEMS).split(BATCH)[at]


def accumulating(model, optimizer, point, batches, **options):
    for ids in optimizer.steps(batches, accumulate=EVERY, **options):
        backward(model, ids, point)
        optimizer.step()
        optimizer.zero_grad()


def accumulating_over_a_pass(model, optimizer, point, _):
    accumulating(model, optimizer, point, a_pass())


def accumulating_over_a_list(model, optimizer, point, _):
    accumulating(model, optimizer, point, Fresh())


def accumulating_over_two_loaders(model, optimizer, point, _):
    for first, end in ((0, 4), (4, ITEMS)):
        accumulating(model, optimizer, point, batches_from(first, end))


def scaling_over_a_pass(model, optimizer, point, scaler):
    for ids in optimizer.steps(a_pass(), accumulate=EVERY):
        backward(model, ids, point, scaler.scale)
        scaler.step(optimizer)
        scaler.update()


def breaking_out_of_a_pass(model, optimizer, point, _):
    count = itertools.count(1)
    while True:
        for ids in optimizer.steps(a_pass(), accumulate=EVERY):
            backward(model, ids, point)
            optimizer.step()
            if next(count) % 4 == 0:
                break
        else:
            return
        point()


class Stateful:
    first = 0

    def __iter__(self):
        for ids in batches_from(self.first):
            self.first += len(ids)
            yield ids

    def state_dict(self):
        return {"first": self.first}

    def load_state_dict(self, state):
        self.first = state["first"]


def accumulating_over_a_stateful_source(model, optimizer, point, _):
    point()
    accumulating(model, optimizer, point, Stateful(), name="items")


class Run:
    """Disturbs a script at one point. A rollback goes to a checkpoint from `lag` points before."""

    def __init__(self, cluster, folder, fault, place, lag):
        self.cluster, self.folder = cluster, folder
        self.fault, self.place, self.lag = fault, place, lag
        self.points = 0

    def point(self):
        number, self.points = self.points, self.points + 1
        job = self.cluster.job
        if self.fault == "rollback" and number == max(self.place - self.lag, 0):
            paceline.checkpoint(self.folder / str(self.place), job)
        if number != self.place:
            return
        if self.fault == "kill":
            self.cluster.connect("w").close()  # Nothing more of the first process reaches the job.
            raise Killed
        if self.fault == "drop":
            self.cluster.run("evict", "w")
        else:
            paceline.restore(self.folder / str(self.place), job, replace=True)
        self.worker.tables()  # It waits for the job's latest version.

    def train(self, script):
        while True:
            restarts = contextlib.suppress(Killed, paceline.RolledBack)
            with restarts, self.cluster.connect("w") as self.worker:
                scaler = torch.amp.GradScaler("cpu", 4, enabled=script is scaling_over_a_pass)
                script(*connected(self.worker, scaler), self.point, scaler)
                break
        rows = self.cluster.observe("rows.weight", np.arange(ITEMS))
        return [self.cluster.observe("weights"), rows.ravel()]


STORIES = [
    *itertools.product(
        [
            accumulating_over_a_pass,
            scaling_over_a_pass,
            breaking_out_of_a_pass,
            accumulating_over_a_stateful_source,
        ],
        ["kill", "drop", "rollback"],
    ),
    *itertools.product([accumulating_over_a_list], ["drop", "rollback"]),
    (accumulating_over_two_loaders, "drop"),
]


@pytest.mark.parametrize(("script", "fault"), STORIES)
def test_a_fault_at_any_point_changes_nothing(up, tmp_path, script, fault):
    cluster = up(shards=1, replicas=1, spares=0, durability="memory")
    paceline.checkpoint(tmp_path / "empty", cluster.job)
    calm = Run(cluster, tmp_path, None, None, None)
    expected = calm.train(script)
    assert_array_equal(expected, [-VALUES.numpy()] * 2)
    lags = np.random.default_rng(1).integers(0, 8, calm.points)
    for place, lag in enumerate(lags):
        paceline.restore(tmp_path / "empty", cluster.job, replace=True)
        run = Run(cluster, tmp_path, fault, place, lag)
        assert_array_equal(run.train(script), expected, f"at point {place}, with a lag of {lag}")
        assert run.points > place


def connected(worker, scaler=None):
    model = pt.convert(Model())
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    return model, pt.Optimizer(sgd, model, worker, reduction="sum", scaler=scaler)


@pytest.fixture
def worker():
    options = {"replicas": 1, "spares": 0, "mode": "lockstep", "durability": "memory"}
    with paceline.local_cluster(**options) as job, paceline.connect(job) as worker:
        yield worker


@pytest.mark.parametrize("source", [paceline.Pass("day", ITEMS, 1), np.arange(ITEMS)[:, None]])
@pytest.mark.parametrize("fault", ["exception", "read"])
def test_a_batch_that_an_error_kept_from_its_push_comes_again(worker, source, fault):
    seen, failed = worker.sparse("seen", dim=1), set()
    loop = worker.steps(source)
    while True:
        with contextlib.suppress(OSError):
            for step, items in loop:
                if items[0] % 3 == 0 and items[0] not in failed:
                    failed.add(items[0])
                    if fault == "exception":
                        raise OSError
                    with pytest.raises(paceline.InvalidArgument), worker.paused():
                        step.read({seen: items})
                    continue
                step.push({seen: (items, [1])})
            break
    assert (paceline.observe(worker.job).read({"seen": np.arange(ITEMS)})["seen"] == 1).all()


@pytest.mark.parametrize("source", [a_pass, lambda: batches_from(0)])
def test_a_batch_whose_read_failed_in_an_accumulation_comes_again(worker, source):
    model, optimizer = connected(worker)
    batches = iter(optimizer.steps(source(), accumulate=EVERY))
    model(next(batches)).backward()
    optimizer.step()
    second = next(batches)
    with pytest.raises(paceline.InvalidArgument), worker.paused():
        model(second)
    with pytest.raises(paceline.InvalidArgument, match="neither step"):
        next(batches)
    for ids in batches:
        model(ids).backward()
        optimizer.step()
    assert_array_equal(model.weights.detach(), -VALUES)


def test_a_rollback_between_two_loops_with_cursors_is_not_missed(worker, tmp_path):
    def train(first, end):
        for step, item in worker.steps(range(first, end)):
            step.push(cursor=b"%d" % (item + 1))

    train(0, 2)
    paceline.checkpoint(tmp_path / "saved", worker.job)
    train(2, 4)
    paceline.restore(tmp_path / "saved", worker.job, replace=True)
    worker.tables()
    with pytest.raises(paceline.RolledBack):
        train(4, 6)
    assert worker.cursor == b"2"
    train(2, 6)
    assert worker.cursor == b"6"


@pytest.mark.parametrize("has_heard", [False, True])
@pytest.mark.parametrize("name", ["w", None])
def test_a_worker_that_is_archived_at_a_rollback_goes_back_to_its_place(tmp_path, name, has_heard):
    settings, trained = {"replicas": 1, "spares": 0, "departed_kept": 0}, []
    with paceline.local_cluster(**settings) as job, paceline.connect(job, name) as worker:
        for step, item in worker.steps(range(6)):
            step.push().wait()
            trained.append(item)
            if trained == [0, 1]:
                paceline.checkpoint(tmp_path / "saved", job)
            if trained == [0, 1, 2, 3]:
                evict = [sys.executable, "-m", "paceline", "evict", worker.name, "--job", job]
                subprocess.run(evict, check=True)
                paceline.connect(job, "visitor").close()
                if has_heard:  # Of its death, and that the ledger has forgotten it.
                    paceline.connect(job, "another").close()
                    worker.tables()
                paceline.restore(tmp_path / "saved", job, replace=True)
                worker.tables()
    assert trained == [0, 1, 2, 3, 2, 3, 4, 5]


def test_a_spare_batch_shares_nothing_that_a_loop_may_change():
    @dataclasses.dataclass(frozen=True)
    class Record:
        ids: np.ndarray

    pair, file = collections.namedtuple("pair", "left right"), object()
    ids = np.zeros(1)
    batch = {"pair": pair(torch.zeros(1), [ids, 1]), "record": Record(ids), "file": file}
    spare = Spares().of(batch)
    ids += 1
    batch["pair"].left.add_(1)
    batch.pop("pair").right.clear()
    assert (spare["pair"].left, spare["pair"].right, spare["file"]) == (0, [0, 1], file)
    assert spare["record"].ids is spare["pair"].right[0]


class Holder:
    __slots__ = ("__dict__", "__weakref__", "ids")

    def __init__(self, ids, **others):
        self.ids = ids
        vars(self).update(others)

    def pin_memory(self):
        return self


def test_a_spare_has_an_objects_own_arrays_and_shares_what_all_batches_have(tmp_path):
    spares, data = Spares(), np.zeros(100)
    for _ in range(2):
        packed = nn.utils.rnn.pack_sequence([torch.zeros(1)])
        batch = Holder(np.zeros(1), inner=Holder(packed), data=data, path=tmp_path, out=sys.stdout)
        spare = spares.of(batch)
        batch.ids += 1
        packed.data.add_(1)
        assert (spare.ids, spare.inner.ids.data, type(spare.inner.ids)) == (0, 0, type(packed))
    assert spare.data is data
    assert spare.path is tmp_path
    assert spare.out is sys.stdout
