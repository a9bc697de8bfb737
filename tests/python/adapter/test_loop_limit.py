"""With limit=N, a loop is the next N steps of a long pass, however many workers take them."""

import contextlib
import math
import random
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from state_support import (
    ROWS,
    Crash,
    Tally,
    in_job,
    in_threads,
    items,
    launch,
    roll_back,
    train,
    wrap,
)
from torch.optim.lr_scheduler import ExponentialLR
from torch.utils.data import DataLoader

import paceline


def write(folder, ids):
    folder.mkdir(exist_ok=True)
    pq.write_table(pa.table({"id": ids}), folder / f"{ids[0]}.parquet", row_group_size=4)


def long_pass(kind, folder, rows=ROWS):
    if kind == "files":
        write(folder / "data", range(rows))
        return paceline.FilePass("long", folder / "data", 1)
    shared = paceline.Pass("long", rows, 1, shuffle=1)
    return DataLoader(range(rows), batch_sampler=shared) if kind == "loader" else shared


def train_part(model, optimizer, batches, limit, meanwhile=lambda: None, **options):
    """Gives the items that it was handed."""
    seen = []
    for batch in optimizer.steps(batches, limit=limit, **options):
        meanwhile()
        ids = batch["id"].to_pylist() if isinstance(batch, pa.Table) else batch.tolist()
        model(ids).backward()
        optimizer.step()
        seen += ids
    return seen


@pytest.mark.parametrize("kind", ["pass", "loader", "files"])
@pytest.mark.parametrize("mode", ["lockstep", "auto", "async"])
def test_each_verdict_of_a_fleet_that_crashes_sees_exactly_its_steps(job, tmp_path, mode, kind):
    def work(number):
        def stumble():
            if draw.random() < 0.04:
                raise Crash

        draw = random.Random(number)
        while True:
            with launch(job, Tally(rows=60), name=f"w{number}") as (model, optimizer):
                state = {"steps": []}
                for _ in optimizer.epochs("train", 100, state, decided_by="any"):
                    train_part(model, optimizer, batches, 13, stumble)
                    state["steps"] = [*state["steps"], model.steps.item()]
                    stumble()
                    if optimizer.ran_out:
                        optimizer.stop_job()
                return state["steps"]

    paceline.set_mode(mode, job)
    batches = long_pass(kind, tmp_path, rows=60)
    assert in_threads(*(partial(work, it) for it in range(5))) == [[13, 26, 39, 52, 60]] * 5
    with paceline.observe(job) as observer:
        assert observer.read({"rows.weight": range(60)})["rows.weight"].tolist() == [[1]] * 60


@pytest.mark.parametrize(("limit", "ends"), [(4, [4, 8, 12]), (5, [5, 10, 12]), (99, [12])])
def test_a_restart_outside_epochs_passes_the_parts_that_are_finished(job, limit, ends):
    counts = []
    for crash_at in [2, 3, None]:
        with launch(job) as (model, optimizer):
            counts = []
            while not optimizer.ran_out:
                train(model, optimizer, items("long", 1), crash_at, limit=limit)
                counts.append(in_job(job, "steps")[0])
    assert counts[-1] == ROWS
    assert counts == [max(it, counts[0]) for it in ends]
    assert in_job(job) == [1] * ROWS


def test_a_step_of_several_batches_counts_once_and_the_rest_may_follow(worker):
    model, optimizer = wrap(worker)
    assert train_part(model, optimizer, items("long", 2), 2, accumulate=2) == list(range(8))
    assert not optimizer.ran_out
    assert train_part(model, optimizer, items("long", 2), None, accumulate=2) == [8, 9, 10, 11]
    assert optimizer.ran_out


def test_a_skipped_step_counts(worker):
    model, optimizer = wrap(worker)
    for _ in optimizer.steps(items("long", 1), limit=3):
        optimizer.skip()
    assert train_part(model, optimizer, items("long", 1), 2) == [3, 4]


def test_a_loop_that_goes_on_after_a_break_keeps_its_end(worker):
    model, optimizer = wrap(worker)
    with contextlib.suppress(Crash):
        train(model, optimizer, items("long", 1), crash_at=2, limit=5)
    assert train_part(model, optimizer, items("long", 1), 5) == [2, 3, 4]


def test_a_new_run_takes_whole_parts_of_the_files_that_have_come_since(job, tmp_path):
    files, seen = paceline.FilePass("clicks", tmp_path / "data", 1), []
    for day, ids in enumerate([range(5), range(5, 12)]):
        write(tmp_path / "data", ids)
        with launch(job, run=f"day {day}") as (model, optimizer):
            for _ in optimizer.epochs("train", 100):
                seen.append(train_part(model, optimizer, files, 3))
                if optimizer.ran_out:
                    optimizer.stop_job()
    assert seen == [[0, 1, 2], [3, 4], [5, 6, 7], [8, 9, 10], [11]]


@pytest.mark.parametrize("kind", ["pass", "files"])
def test_a_schedule_goes_on_through_the_parts_and_a_crash(job, tmp_path, kind):
    batches, places = long_pass(kind, tmp_path), []

    def note():
        if len(places) == crashes_at:
            raise Crash
        places.append(scheduler.last_epoch)

    for crashes_at in 7, math.inf:  # noqa: B007
        with launch(job) as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.9)
            for _ in optimizer.epochs("train", 3):
                train_part(model, optimizer, batches, 5, note, scheduler=scheduler)
    assert places == list(range(ROWS))
    assert scheduler.last_epoch == ROWS


def test_a_restart_with_another_limit_is_refused(job):
    with launch(job) as (model, optimizer):
        train(model, optimizer, items("long", 1), crash_at=2, limit=5)
    with launch(job) as made, pytest.raises(paceline.InvalidArgument, match="began with limit=5"):
        train(*made, items("long", 1), limit=6)
    assert sum(in_job(job)) == 2


def test_a_rollback_to_before_a_loop_adds_no_step_to_its_limit(job, tmp_path):
    def roll_back_once():
        if not optimizer.worker.rolled_back_at:
            roll_back(job, tmp_path / "saved", optimizer.worker)

    shared = items("long", 1)
    with launch(job) as (model, optimizer), contextlib.suppress(paceline.RolledBack):
        paceline.checkpoint(tmp_path / "saved", job)
        train_part(model, optimizer, shared, 3, roll_back_once)
    with launch(job) as made:
        train_part(*made, shared, 3)
    assert sum(in_job(job)) == 3
