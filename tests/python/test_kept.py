"""Bytes that a job keeps come back exactly."""

import itertools
import random

import pytest

import paceline
from paceline._conditions import Condition
from paceline._kept import Kept

KEPT = Kept("paceline.test")


@pytest.fixture
def worker():
    with (
        paceline.local_cluster(replicas=1, spares=0, durability="memory") as job,
        paceline.connect(job) as worker,
    ):
        yield worker


def test_the_first_declaration_and_the_last_write_win(worker, tmp_path):
    draw = random.Random(0)
    values = {"é" * (size % 99) + str(size): draw.randbytes(size) for size in (0, 1, 113, 70_001)}
    KEPT.declare(worker, values | {"long, then short": draw.randbytes(999)})
    KEPT.declare(worker, {"absent": b"late"})
    values["long, then short"] = b"\xff\0"
    KEPT.write(worker, {"long, then short": b"\xff\0"}, Condition(since=0))
    paceline.export(tmp_path / "model", worker.job)
    for reader in paceline.observe(worker.job), paceline.load_export(tmp_path / "model"):
        assert KEPT.read(reader, [*values, "absent"]) == values


def test_the_layout_that_jobs_have_stored_stays(worker):
    KEPT.declare(worker, {"a": b"bcd"})
    with paceline.observe(worker.job).snapshot() as snapshot:
        (key,) = snapshot.keys(KEPT.table).tolist()
        row = snapshot.read({KEPT.table: [key]})[KEPT.table][0].tolist()
    assert (key, row) == (
        0x2F42665B39800000,
        [1, 1, 3, 0, 0x5B79, 0xB01D, 0x6261, 0x6463, *[0] * 56],
    )
    worker.assign({KEPT.table: ([key], [[2, *row[1:]]])})
    with pytest.raises(paceline.InvalidArgument, match="a later release"):
        KEPT.read(paceline.observe(worker.job), ["a"])


def test_changes_go_with_steps_and_are_never_read_torn(worker):
    values = [random.Random(seed).randbytes(2000) for seed in range(100)]
    KEPT.declare(worker, {"value": values[0]})
    for at, step in zip(range(1, 100), worker.steps(), strict=False):
        assert KEPT.read(step, ["value"])["value"] in values[:at]
        ticket = step.push({KEPT.table: KEPT.change("value", values[at - 1], values[at])})
    ticket.wait()
    assert KEPT.read(paceline.observe(worker.job), ["value"]) == {"value": values[-1]}


def test_a_step_may_change_a_records_length_within_its_room(worker):
    values = [random.Random(size).randbytes(size) for size in (5, 900, 0, 1000, 300)]
    KEPT.declare(worker, {"value": b"\xff" * 2000})
    KEPT.write(worker, {"value": values[0]}, Condition(since=0), room={"value": 1000})
    for old, new in itertools.pairwise(values):
        worker.begin().push({KEPT.table: KEPT.change("value", old, new)}).wait()
        assert KEPT.read(paceline.observe(worker.job), ["value"]) == {"value": new}
