"""A kill, a drop or a rollback at every point of a short run leaves what an undisturbed run does.

Each item has a weight and a row of its own, which its training lowers by its seeded value.
"""

import contextlib
import itertools

import numpy as np
import pytest
import torch
from numpy.testing import assert_array_equal
from torch import nn
from torch.utils.data import DataLoader
from torch_support import sgd

import paceline
import paceline.torch as pt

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
    return DataLoader(range(ITEMS), batch_sampler=paceline.Pass("day", ITEMS, BATCH, shuffle=1))


def accumulating_over_a_pass(model, optimizer, point):
    for index, ids in enumerate(optimizer.steps(a_pass())):
        backward(model, ids, point)
        if index % EVERY == EVERY - 1:
            optimizer.step()
            optimizer.zero_grad()


def scaling_over_a_pass(model, optimizer, point):
    scaler = torch.amp.GradScaler("cpu", init_scale=4)
    for index, ids in enumerate(optimizer.steps(a_pass())):
        backward(model, ids, point, scaler.scale)
        if index % EVERY == EVERY - 1:
            scaler.step(optimizer)
            scaler.update()
            optimizer.zero_grad()


def breaking_out_of_a_pass(model, optimizer, point):
    count = itertools.count(1)
    while True:
        for ids in optimizer.steps(a_pass()):
            backward(model, ids, point)
            if (number := next(count)) % EVERY == 0:
                optimizer.step()
                optimizer.zero_grad()
            if number % 4 == 0:
                break
        else:
            return optimizer.step()
        point()


def accumulating_with_cursors(model, optimizer, point):
    worker = optimizer.worker
    while True:
        with contextlib.suppress(paceline.RolledBack):
            first = int(worker.cursor or 0)
            point()
            for ids in optimizer.steps(batches_from(first)):
                end = int(ids[-1]) + 1
                backward(model, ids, point)
                if end % (EVERY * BATCH) == 0 or end == ITEMS:
                    optimizer.step(cursor=b"%d" % end)
                    optimizer.zero_grad()
            return


def accumulating_by_the_count(model, optimizer, point):
    starts = range(0, ITEMS, BATCH)
    for index, start in enumerate(optimizer.steps(starts)):
        backward(model, torch.arange(start, start + BATCH), point)
        if index % EVERY == EVERY - 1 or index == len(starts) - 1:
            optimizer.step()
            optimizer.zero_grad()


def accumulating_across_loops(model, optimizer, point):
    for first, end in ((0, 4), (4, ITEMS)):
        for ids in optimizer.steps(batches_from(first, end)):
            is_due = int(ids[-1]) + 1 in (EVERY * BATCH, ITEMS)
            backward(model, ids, point)
            if is_due:
                optimizer.step()
                optimizer.zero_grad()


def stepping_twice_a_batch(model, optimizer, point):
    for start in optimizer.steps(range(0, ITEMS, BATCH)):
        point()  # The job could not repeat a second step alone.
        for item in range(start, start + BATCH):
            optimizer.zero_grad()
            model(torch.tensor([item])).backward()
            optimizer.step()
        optimizer.ticket._settle(60)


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
            with contextlib.suppress(Killed), self.cluster.connect("w") as self.worker:
                model = pt.convert(Model())
                optimizer = pt.Optimizer(sgd(model, lr=1), model, self.worker, reduction="sum")
                script(model, optimizer, self.point)
                break
        rows = self.cluster.observe("rows.weight", np.arange(ITEMS))
        return [self.cluster.observe("weights"), rows.ravel()]


STORIES = [
    *itertools.product(
        [
            accumulating_over_a_pass,
            scaling_over_a_pass,
            breaking_out_of_a_pass,
            accumulating_with_cursors,
        ],
        ["kill", "drop", "rollback"],
    ),
    *itertools.product([accumulating_by_the_count, stepping_twice_a_batch], ["drop", "rollback"]),
    (accumulating_across_loops, "drop"),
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
