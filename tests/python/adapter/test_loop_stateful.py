"""A source with state_dict() trains each of its batches once, whatever comes between them."""

import os
from contextlib import suppress
from functools import partial

import pytest
import torch
from loop_support import command
from state_support import (
    ROWS,
    Crash,
    Stateful,
    in_job,
    in_threads,
    items,
    launch,
    roll_back,
    share_of,
    train,
    until_awaited,
    wrap,
)
from torch.utils.data import DataLoader, IterableDataset

import paceline

ALL = torch.arange(ROWS).split(1)


class Rewinding(Stateful):
    """As a loader does, it is ready for another epoch once it has run out."""

    def __iter__(self):
        yield from super().__iter__()
        self.position = 0


def trainer(job, **options):
    return launch(job, name="w", **options)


@pytest.mark.parametrize("crash_at", [0, 1, 5, 11])
@pytest.mark.parametrize("options", [{}, {"accumulate": 5}, {"prefetch": True}], ids=str)
@pytest.mark.parametrize("name", [None, "clicks"])
def test_a_restart_goes_on_amid_an_epoch(job, name, options, crash_at):
    for crashes_in in 0, 1, None:
        with trainer(job) as (model, optimizer):
            named = Rewinding(ALL)
            for epoch in optimizer.epochs("run", 3):
                source = named if name else Stateful(ALL)
                at = crash_at if epoch == crashes_in else None
                train(model, optimizer, source, at, name=name, **options)
    assert in_job(job) == [3] * ROWS


@pytest.mark.parametrize("name", [None, "clicks"])
def test_a_restart_in_a_verdict_trains_nothing_again(job, name):
    for crashes_in in 0, 1, None:
        with trainer(job) as (model, optimizer):
            for epoch in optimizer.epochs("run", 2):
                train(model, optimizer, Rewinding(ALL), name=name)
                if epoch == crashes_in:
                    raise Crash
    assert in_job(job) == [2] * ROWS


@pytest.mark.parametrize("crash_in", range(3))
def test_the_sources_of_one_epoch_keep_a_place_each(job, crash_in):
    for crashes in True, False:
        with trainer(job) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                for part, name in enumerate([None, "named", None]):
                    at = 2 if crashes and part == crash_in else None
                    train(model, optimizer, Stateful(ALL[part::3]), at, name=name)
    assert in_job(job) == [1] * ROWS


def test_a_named_source_goes_on_through_runs_whatever_comes_between(job):
    with trainer(job, run="monday") as made:
        train(*made, Stateful(ALL[:6]), crash_at=4, name="clicks")
    with trainer(job, run="tuesday") as made:
        train(*made, Stateful(ALL), crash_at=3, name="views")
    for day in "wednesday", "wednesday", "thursday":
        with trainer(job, run=day) as made:
            train(*made, Stateful(ALL[: 9 if day == "wednesday" else 12]), name="clicks")
    assert in_job(job) == [2] * 3 + [1] * 9


class LateRewinding(Stateful, DataLoader):
    """As one with a StatefulDistributedSampler, it first gives the rest of a loaded round."""

    dataset = ALL

    def __iter__(self):
        has_rest = self.position < len(self.batches)
        yield from super().__iter__()
        self.position *= has_rest


@pytest.mark.parametrize("crash_at", [None, 0, 11, 12])
def test_a_loader_that_was_saved_at_its_end_begins_its_next_epoch(job, crash_at):
    for crashes in True, False:
        with trainer(job) as (model, optimizer):
            loader = LateRewinding(ALL)
            for epoch in optimizer.epochs("run", 3):
                for count, batch in enumerate(optimizer.steps(loader, name="clicks")):
                    if crashes and (epoch, count) == (1, crash_at):
                        raise Crash
                    model(batch).backward()
                    optimizer.step()
                    if crashes and (epoch, count + 1) == (1, crash_at):
                        optimizer.ticket.wait()
                        raise Crash
    assert in_job(job) == [3] * ROWS


def test_a_run_that_has_finished_a_source_skips_it_aloud(job, caplog):
    for _ in range(2):
        with trainer(job) as made:
            train(*made, Rewinding(ALL), name="clicks")
    assert in_job(job) == [1] * ROWS
    assert "trains nothing" in caplog.text


@pytest.mark.parametrize("crash_at", [0, 3])
@pytest.mark.parametrize("is_new", [False, True])
def test_the_same_loop_goes_on_after_a_break(job, is_new, crash_at):
    with trainer(job) as made:
        source = Stateful(ALL)
        with suppress(Crash):
            train(*made, source, crash_at, name="clicks", prefetch=True)
        with pytest.raises(paceline.InvalidArgument, match="same loop"):
            train(*made, items("another"))
        train(*made, Stateful(ALL) if is_new else source, name="clicks")
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("breaks", [False, True])
def test_a_dropped_step_comes_again(job, worker, breaks):
    (model, optimizer), source = wrap(worker), Stateful(ALL)
    for turn, batch in enumerate(optimizer.steps(source, name="clicks")):
        model(batch).backward()
        if turn == 3:
            command(job, "evict", "w")
        optimizer.step()
        if turn == 3 and breaks:
            break
    if breaks:
        train(model, optimizer, source, name="clicks")
    assert in_job(job) == [1] * ROWS


def test_a_restart_after_a_rollback_goes_on_at_the_checkpoint(job, tmp_path):
    with trainer(job) as (model, optimizer), pytest.raises(paceline.RolledBack):  # noqa: PT012
        for turn, batch in enumerate(optimizer.steps(Stateful(ALL), name="clicks")):
            if turn == 3:
                paceline.checkpoint(tmp_path / "saved", job)
            if turn == 7:
                roll_back(job, tmp_path / "saved", optimizer.worker)
            model(batch).backward()
            optimizer.step()
    with trainer(job) as made:
        train(*made, Stateful(ALL), name="clicks")
    assert in_job(job) == [1] * ROWS


def train_some(model, optimizer, source, count):
    for turn, batch in enumerate(optimizer.steps(source, name="clicks"), 1):
        model(batch).backward()
        optimizer.step()
        if turn == count:
            break


def test_a_rollback_to_before_a_suspended_loop_loses_no_batch(job, tmp_path):
    with trainer(job) as (model, optimizer):
        paceline.checkpoint(tmp_path / "saved", job)
        train_some(model, optimizer, source := Stateful(ALL), 3)
        roll_back(job, tmp_path / "saved", optimizer.worker)
        with pytest.raises(paceline.RolledBack, match="the beginning of"):
            train(model, optimizer, source, name="clicks")
    with trainer(job) as made:
        train(*made, Stateful(ALL), name="clicks")
    assert in_job(job) == [1] * ROWS


def test_a_rollback_to_before_a_loop_with_no_step_repeats_no_batch(job, tmp_path):
    class RollingBack(Stateful):
        def __iter__(self):
            roll_back(job, tmp_path / "saved", optimizer.worker)
            yield from super().__iter__()

    with trainer(job) as (model, optimizer), suppress(paceline.RolledBack):
        paceline.checkpoint(tmp_path / "saved", job)
        train_some(model, optimizer, RollingBack(ALL), 3)
    with trainer(job) as made:
        train(*made, Stateful(ALL), name="clicks")
    assert in_job(job) == [1] * ROWS


def test_a_rollback_as_a_suspended_loop_goes_on_loses_no_batch(job, tmp_path):
    class RollingBack(Stateful):
        def load_state_dict(self, state):
            super().load_state_dict(state)
            if self.position == 5:
                roll_back(job, tmp_path / "saved", optimizer.worker)

    with trainer(job) as (model, optimizer), suppress(paceline.RolledBack):
        train_some(model, optimizer, source := RollingBack(ALL), 2)
        paceline.checkpoint(tmp_path / "saved", job)
        train_some(model, optimizer, source, 3)
        train(model, optimizer, source, name="clicks")
    with trainer(job) as made:
        train(*made, Stateful(ALL), name="clicks")
    assert in_job(job) == [1] * ROWS


def test_a_source_that_has_raised_is_not_taken_for_finished(job, worker):
    class Failing(Stateful):
        fails = True

        def __iter__(self):
            for batch in super().__iter__():
                if self.position == 4 and self.fails:
                    self.fails = False
                    raise OSError
                yield batch

    (model, optimizer), source = wrap(worker), Failing(ALL)
    loop = iter(optimizer.steps(source, name="clicks"))
    with pytest.raises(OSError):  # noqa: PT011, PT012
        for batch in loop:
            model(batch).backward()
            optimizer.step()
    with pytest.raises(paceline.InvalidArgument, match="begin another loop"):
        next(loop)
    train(model, optimizer, source, name="clicks")
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("mode", ["lockstep", "async"])
@pytest.mark.parametrize("name", [None, "clicks"])
def test_ranks_wait_for_one_that_has_died(job, mode, name):
    def run(rank, crash_at=None):
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as (model, optimizer):
            for _ in optimizer.epochs("run", 2):
                train(model, optimizer, Rewinding(share_of(rank)), crash_at, name=name)
                judged.append(sum(model.rows.weight).item())

    def dying():
        run(1, crash_at=1)
        until_awaited(job, "rank 1")
        run(1)

    judged = []
    paceline.set_mode(mode, job)
    in_threads(partial(run, 0), dying)
    assert judged == [12, 12, 24, 24]


class Stream(IterableDataset):
    def __iter__(self):
        return iter(ALL)


class StatefulStream(Stateful, IterableDataset):
    pass


class Big(Stateful):
    def state_dict(self):
        return {"noise": os.urandom(20_000).hex()}


class Unreadable(Stateful):
    def state_dict(self):
        return {"position": Stream()}


def with_attributes(**attributes):
    vars(source := Stateful(ALL)).update(attributes)
    return source


@pytest.mark.parametrize(
    ("source", "who", "advice"),
    [
        (with_attributes(dataset=Stream()), {}, "give the IterableDataset state_dict"),
        (with_attributes(dataset=StatefulStream(ALL), persistent_workers=True), {}, "persistent"),
        (with_attributes(num_workers=2, in_order=False), {}, "in_order=True"),
        (Big(ALL), {}, "Keep a seed and a position"),
        (Unreadable(ALL), {}, "weights_only"),
        (Stateful(ALL), {"name": None}, r"connect\(name="),
        (Stateful(ALL), {"workers": 2}, "rank="),
        (Stateful(ALL), {"rank": 1, "workers": 1}, "nobody would wait"),
    ],
)
@pytest.mark.parametrize("name", [None, "clicks"])
def test_what_could_not_be_resumed_is_refused_before_any_step(job, name, source, who, advice):
    with trainer(job, rank=0):
        pass
    with launch(job, **{"name": "w"} | who) as (model, optimizer):
        for _ in optimizer.epochs("run", 1, decided_by="any"):
            with pytest.raises(paceline.InvalidArgument, match=advice):
                train(model, optimizer, source, name=name)
            break
    assert not any(in_job(job))


@pytest.mark.parametrize(
    ("who", "advice"),
    [({"name": "other"}, "same connect"), ({"rank": 0, "workers": 2}, "began on 1 ranks")],
)
def test_a_restart_with_other_workers_is_refused(job, who, advice):
    with trainer(job) as made:
        train(*made, Stateful(ALL), crash_at=2, name="clicks")
    refused = pytest.raises(paceline.InvalidArgument, match=advice)
    with launch(job, **{"name": "w"} | who) as made, refused:
        train(*made, Stateful(ALL), name="clicks")
    assert sum(in_job(job)) == 2


@pytest.mark.parametrize("who", [{"name": "other"}, {"name": "other", "rank": 1}], ids=str)
def test_another_worker_does_not_pass_over_epochs_that_had_none_of_its_batches(job, who):
    def run(**options):
        with launch(job, **options) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                train(model, optimizer, Stateful(ALL))

    run(name="w")
    run(name="w")
    with pytest.raises(paceline.InvalidArgument, match="rank=, workers="):
        run(**who)


def test_a_cursor_of_the_scripts_own_is_not_taken_for_a_state(job):
    with trainer(job) as made:
        train(*made, Stateful(ALL), crash_at=2, name="clicks")
    with paceline.connect(job, "w") as worker:
        worker.begin().push(cursor=b"mine")
    with trainer(job) as made, pytest.raises(paceline.InvalidArgument, match="overwritten"):
        train(*made, Stateful(ALL), name="clicks")


def test_a_source_with_no_name_serves_one_loop(job):
    with trainer(job) as (model, optimizer):
        source = Rewinding(ALL)
        with pytest.raises(paceline.InvalidArgument, match=r"name=\.\.\."):  # noqa: PT012
            for _ in optimizer.epochs("run", 2):
                train(model, optimizer, source)
    assert in_job(job) == [1] * ROWS


def test_outside_epochs_a_source_with_no_name_is_not_resumed(job):
    with trainer(job) as made:
        train(*made, Stateful(ALL), crash_at=2)
    with trainer(job) as made, pytest.raises(paceline.InvalidArgument, match="name="):
        train(*made, Stateful(ALL))
