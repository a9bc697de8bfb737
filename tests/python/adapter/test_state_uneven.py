"""Ranks that do unequal parts of an epoch all end it alike."""

import pickle
import subprocess
import sys
import threading
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import pytest
import torch
from loop_support import command
from state_support import (
    ROWS,
    Crash,
    Tally,
    in_job,
    in_threads,
    items,
    launch,
    on_ranks,
    roll_back,
    rows_of,
    share_of,
    train,
    until,
    until_awaited,
    wrap,
)
from torch.optim.lr_scheduler import ExponentialLR

import paceline
import paceline.torch as pt
from paceline.torch.state import standoff
from paceline.torch.state.attendance import Attendance


@pytest.mark.parametrize("batches", [0, 1])
def test_a_rank_that_has_changed_no_weight_judges_the_whole_epoch(job, batches):
    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            if rank == 0:
                for batch in optimizer.steps(share_of(0)[:batches]):
                    model(batch).backward()
                    optimizer.skip(everyone=True)
            else:
                train(model, optimizer, share_of(1))
            judged = rows_of(model)
        return judged

    assert on_ranks(job, script) == [in_job(job)] * 2
    assert any(in_job(job))


def test_a_rank_that_skips_all_before_backward_judges_the_whole_epoch(job):
    judged = {}

    def late():
        yield share_of(1)[0]
        until(lambda: judged or "w1 to reach" in paceline.status(job)["waiting_for"])
        yield from share_of(1)[1:]

    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            if rank == 0:
                for _ in optimizer.steps(share_of(0)[:1]):
                    optimizer.skip(everyone=False)
            else:
                train(model, optimizer, late())
            judged[rank] = rows_of(model)

    on_ranks(job, script)
    assert judged[0] == judged[1] == [0, 1] * (ROWS // 2)


def test_a_ranks_loop_without_gradients_is_refused_in_an_epoch(job):
    with launch(job, workers=2) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            with torch.no_grad(), pytest.raises(paceline.InvalidArgument, match="To score, loop"):
                next(optimizer.steps(share_of(0)))
            train(model, optimizer, [])


def test_a_rank_that_scores_alone_does_not_end_the_others_loop(job):
    judged = []

    def run(model, optimizer, rank, scores):
        for _ in optimizer.epochs("run", 1):
            if scores:
                for _ in optimizer.steps(share_of(rank)):
                    optimizer.skip()
                until(lambda: judged)
            train(model, optimizer, share_of(rank))
            judged.append(rows_of(model))

    def first():
        refused = pytest.raises(paceline.InvalidArgument, match="To score, loop")
        with launch(job, rank=0, workers=2) as made, refused:
            run(*made, 0, scores=True)
        with launch(job, rank=0, workers=2) as made:
            run(*made, 0, scores=False)

    def second():
        with launch(job, rank=1, workers=2) as made:
            run(*made, 1, scores=False)

    in_threads(first, second)
    assert judged == [[1] * ROWS] * 2


def test_a_rank_may_skip_some_of_its_own_batches_without_saying_why(job):
    with launch(job, workers=2) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            for index, batch in enumerate(optimizer.steps(share_of(0))):
                if index == 1:
                    model(batch).backward()
                    optimizer.step()
                else:
                    optimizer.skip()
    assert sum(in_job(job)) == 2


def go_on_without_the_step(optimizer):
    with pytest.raises(paceline.StepDropped, match="left early"):
        optimizer.refresh()


@pytest.mark.parametrize("batches", [items("all"), share_of(0)], ids=["pass", "own"])
@pytest.mark.parametrize("then", ["validates", "trains", "edits", "ends the epoch", "closes"])
def test_a_step_that_is_dropped_before_a_break_is_not_passed_over(job, batches, then):
    with launch(job, name="w") as (model, optimizer):
        next(epochs := optimizer.epochs("run", 1))
        for batch in optimizer.steps(batches):
            model(batch).backward()
            command(job, "evict", "w")
            optimizer.step()
            break
        optimizer.param_groups[0]["lr"] = 0.5
        go_on = {
            "validates": partial(rows_of, model),
            "trains": partial(train, model, optimizer, batches),
            "edits": partial(optimizer.editing, "decay"),
            "ends the epoch": partial(next, epochs),
            "closes": optimizer.worker.close,
        }[then]
        with pytest.raises(paceline.StepDropped):
            go_on()
        raise Crash
    with launch(job, name="w") as (_, optimizer):
        assert next(optimizer.epochs("run", 1)) == 0
        raise Crash


@pytest.mark.parametrize("launches", [[2], [1, 2]])
def test_a_step_that_is_dropped_before_a_break_comes_again_at_its_rate(job, launches):
    rates = []
    for epochs in launches:
        with launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            for _ in optimizer.epochs("run", epochs):
                for batch in optimizer.steps(items("all"), scheduler=scheduler):
                    rates.append(optimizer.param_groups[0]["lr"])
                    model(batch).backward()
                    if len(rates) == 2:
                        command(job, "evict", "w")
                    optimizer.step()
                    if len(rates) % 2 == 0:
                        break
                if len(rates) == 2:
                    go_on_without_the_step(optimizer)
    assert rates == [1, 0.5, 0.5, 0.25]
    assert in_job(job, "steps") == [1 + 0.5 + 0.25]


@pytest.mark.parametrize("launches", [[4], [1, 2, 4]])
@pytest.mark.parametrize(
    ("dropped", "expected"),
    [
        ([0], [(0, 1), (0, 1), (1, 0.5 * 0.75**2), (2, 0.25 * 0.75**3)]),
        ([0, 1], [(0, 1), (0, 1), (0, 1), (1, 0.5 * 0.75**3)]),
    ],
)
def test_a_dropped_step_is_taken_back_after_a_change_of_the_rate(job, launches, dropped, expected):
    steps = []
    for epochs in launches:
        with launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            for epoch in optimizer.epochs("run", epochs):
                for batch in optimizer.steps(items("all"), scheduler=scheduler):
                    steps.append((batch[0] // 2, optimizer.param_groups[0]["lr"]))
                    model(batch).backward()
                    if epoch in dropped:
                        command(job, "evict", "w")
                    optimizer.step()
                    break
                if epoch in dropped:
                    go_on_without_the_step(optimizer)
                optimizer.param_groups[0]["lr"] *= 0.75
    assert steps == expected
    assert in_job(job, "steps") == [sum(dict(expected).values())]


@pytest.mark.parametrize("longer", [0, 1])
@pytest.mark.parametrize(("common", "extra"), [(1, []), (1, [[0]]), (0, [[0]]), (2, [])])
def test_ranks_with_unequal_numbers_of_loops_are_all_refused(job, longer, common, extra):
    both_begun, own_loops = threading.Barrier(2), 2 if common == 2 else None

    def uneven(model, optimizer, rank):
        state = {"is_early": False}
        for _ in optimizer.epochs("run", 1, state, own_loops=own_loops):
            both_begun.wait()
            if rank == longer:
                train(model, optimizer, extra)
            for _ in range(common):
                train(model, optimizer, share_of(rank))
                state["is_early"] = rank != longer

    def refused(*given):
        with pytest.raises(paceline.InvalidArgument, match="every such loop on every rank"):
            uneven(*given)

    def corrected(model, optimizer, rank):
        state, epochs = {"is_early": False}, []
        for epoch in optimizer.epochs("run", 2, state, own_loops=own_loops):
            epochs.append(epoch)
            for _ in range(max(common, 1)):
                train(model, optimizer, [])
        return epochs, state

    on_ranks(job, refused, workers=2)
    assert on_ranks(job, corrected, workers=2) == [([0, 1], {"is_early": False})] * 2


@pytest.mark.parametrize("launches", [[4], [1, 2, 4]])
@pytest.mark.parametrize("other", ["pass", "own batches"])
def test_a_dropped_step_has_its_rate_after_another_loop(job, launches, other):
    rates = []
    for epochs in launches:
        with launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            for epoch in optimizer.epochs("run", epochs):
                sources = items("first"), items("second") if other == "pass" else share_of(0)
                for batch in optimizer.steps(sources[epoch == 1], scheduler=scheduler):
                    rates.append(optimizer.param_groups[0]["lr"])
                    model(batch).backward()
                    if epoch == 0:
                        command(job, "evict", "w")
                    optimizer.step()
                    break
                if epoch == 0:
                    go_on_without_the_step(optimizer)
    assert rates == [1, 0.5, 1, 0.25]
    assert in_job(job, "steps") == [1 + 0.5 + 0.25]


@pytest.mark.parametrize("schedule", [None, "run"])
def test_a_dropped_step_has_its_rate_after_a_group_is_added(job, worker, schedule):
    model, rates = pt.convert(Tally()), []
    optimizer = pt.Optimizer(torch.optim.SGD([model.steps], 1.0), model, worker, schedule=schedule)
    scheduler = ExponentialLR(optimizer, 0.5)
    for loop in range(3):
        for batch in optimizer.steps(items("all"), scheduler=scheduler):
            rates.append([group["lr"] for group in optimizer.param_groups])
            model(batch).backward()
            if loop == 0:
                command(job, "evict", "w")
            optimizer.step()
            break
        if loop == 0:
            go_on_without_the_step(optimizer)
            optimizer.add_param_group({"params": model.rows.parameters(), "lr": 4})
    assert rates == [[1], [1, 4], [0.5, 4]]


def test_a_second_loop_over_own_batches_must_be_declared(job):
    def script(**declared):
        with launch(job) as (model, optimizer):
            for _ in optimizer.epochs("run", 1, **declared):
                train(model, optimizer, [])
                train(model, optimizer, share_of(0, 1))

    with pytest.raises(paceline.InvalidArgument, match="own_loops=2"):
        script()
    script(own_loops=2)
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("then", ["break", "stop_job"])
def test_an_extra_loop_takes_no_step_whatever_the_others_have_decided(job, then):
    has_decided = threading.Event()

    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, [])
            if rank == 0:
                if then == "stop_job":
                    optimizer.stop_job()
                has_decided.set()
            else:
                assert has_decided.wait(120)
                with pytest.raises(paceline.InvalidArgument, match="own_loops=2"):
                    train(model, optimizer, share_of(rank))
            break

    on_ranks(job, script, workers=2)
    assert in_job(job) == [0] * ROWS


@pytest.mark.parametrize("longer", [0, 1])
def test_ranks_that_declare_other_numbers_of_loops_are_refused_before_one_validates(job, longer):
    both_begun = threading.Barrier(2)

    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1, own_loops=2 if rank == longer else None):
            both_begun.wait()
            with pytest.raises(paceline.InvalidArgument, match="on two workers"):
                train(model, optimizer, [])
            break

    on_ranks(job, script, workers=2)


@pytest.mark.parametrize("own_loops", [None, 1])
def test_a_rank_with_no_loop_cannot_finish_an_epoch_before_the_others_come(job, own_loops):
    with launch(job, rank=0, workers=2) as (_, optimizer):
        with pytest.raises(paceline.InvalidArgument, match="every such loop on every rank"):
            list(optimizer.epochs("run", 1, own_loops=own_loops))
        assert list(optimizer.epochs("run", 1, own_loops=0)) == [0]


@pytest.mark.parametrize("breaks", [False, True])
def test_a_restart_between_uneven_epochs_keeps_the_schedules_place(job, breaks):
    def script(epochs, model, optimizer, rank):
        scheduler, places = ExponentialLR(optimizer, 0.5), []
        batches = share_of(rank)[rank:]
        for _ in optimizer.epochs("run", epochs):
            for batch in optimizer.steps(batches, scheduler=scheduler, schedule="run"):
                places.append(scheduler.last_epoch)
                model(batch).backward()
                optimizer.step()
                if breaks and batch is batches[-1]:
                    break
        return places[0]

    on_ranks(job, partial(script, 1), workers=2)
    assert min(on_ranks(job, partial(script, 2), workers=2)) == 5 // 2


def test_ranks_end_a_loop_at_one_place_of_a_named_schedule(job):
    def rest():
        yield share_of(1)[0]
        yield share_of(1)[1]
        until_awaited(job, "w1")
        yield share_of(1)[2]
        yield from share_of(0)[1:]

    def script(model, optimizer, rank):
        scheduler = ExponentialLR(optimizer, 0.5)
        for _ in optimizer.epochs("run", 1):
            batches = rest() if rank else share_of(0)[:1]
            for batch in optimizer.steps(batches, scheduler=scheduler, schedule="run"):
                model(batch).backward()
                optimizer.step()
            place = scheduler.last_epoch
        return place

    assert on_ranks(job, script, workers=2) == [3, 3]


def test_a_worker_that_is_stopped_before_its_epoch_hears_how_that_ended(job):
    with paceline.connect(job) as first, paceline.connect(job) as late:
        (model, optimizer), (late_model, late_optimizer) = wrap(first), wrap(late)
        state, late_state = {"best": None}, {"best": None}
        with late_optimizer.paused():
            for _ in optimizer.epochs("run", 3, state):
                train(model, optimizer, items("epoch 0"))
                state["best"] = 0.5
                optimizer.stop_job()
        until(lambda: late.stopped)
        assert not list(late_optimizer.epochs("run", 3, late_state))
        assert late_state == {"best": 0.5}
        assert rows_of(late_model) == [1] * ROWS


def test_a_rank_does_not_wait_for_itself_after_a_rollback(job, worker, tmp_path, monkeypatch):
    def come_and_roll_back(*given):
        paceline.checkpoint(tmp_path / "before", job)
        come_to(*given)
        roll_back(job, tmp_path / "before", worker)

    come_to = Attendance.come_to
    monkeypatch.setattr(Attendance, "come_to", come_and_roll_back)
    _, optimizer = wrap(worker, rank=0)
    with pytest.raises(paceline.RolledBack):
        list(optimizer.epochs("run", 1, {"best": 1}))


@pytest.mark.parametrize("changed", [[0], [1], [0, 1]])
def test_a_rate_that_one_rank_sets_between_two_loops_is_refused(job, changed):
    with launch(job, rank=0) as first, launch(job, rank=1) as second:
        ranks = [first[1], second[1]]
        epochs = [it.epochs("run", 1) for it in ranks]
        for each in epochs:
            next(each)
        in_threads(*(partial(train, *it, items("first")) for it in (first, second)))
        for rank in changed:
            ranks[rank].param_groups[0]["lr"] = 0.5
        loops = [iter(it.steps(items("second"))) for it in ranks]
        next(loops[0])
        second[0](next(loops[1])).backward()
        refused = pytest.raises(paceline.InvalidArgument, match="on every rank")
        with refused if len(changed) == 1 else nullcontext():
            ranks[1].step()
        for each in loops + epochs:
            each.close()
        ranks[0].worker.close()  # The other's step waits for it.


@pytest.mark.parametrize("only_rank_1", ["edits", "trains", "goes on"])
def test_a_barrier_that_could_never_open_is_refused(job, monkeypatch, only_rank_1):
    def script(model, optimizer, rank):
        optimizer.worker.barrier("own", 0)
        for _ in optimizer.epochs("run", 1):
            optimizer.worker.barrier("own", 1)
            both_begun.wait()
            if rank == 0:
                with pytest.raises(paceline.InvalidArgument, match="would never open"):
                    optimizer.worker.barrier("own", 2)
            if only_rank_1 == "trains":
                train(model, optimizer, [])
            with optimizer.editing("decay") if only_rank_1 == "edits" else nullcontext():
                pass

    both_begun = threading.Barrier(2)
    monkeypatch.setattr(standoff, "_SECONDS_BETWEEN_LOOKS", 0.05)
    on_ranks(job, script)


def test_ranks_may_wait_long_at_their_own_barrier_and_at_meetings_in_turn(job, monkeypatch):
    def script(model, optimizer, rank):
        optimizer.worker.barrier("own", 0)
        for epoch in optimizer.epochs("run", 3):
            train(model, optimizer, share_of(rank))
            optimizer.worker.barrier("own", epoch + 1)

    monkeypatch.setenv("WORLD_SIZE", "2")
    monkeypatch.setattr(standoff, "_SECONDS_BETWEEN_LOOKS", 0.001)
    on_ranks(job, script)
    assert in_job(job) == [3] * ROWS


def test_refresh_gives_up_on_a_step_that_waits_for_another_rank(job):
    with launch(job, rank=0) as (model, optimizer), launch(job, rank=1) as (_, idle):
        for batch in optimizer.steps(share_of(0)):
            model(batch).backward()
            optimizer.step()
            break
        with pytest.raises(paceline.Unavailable):
            optimizer.refresh(timeout=0.1)
        idle.worker.close()
        optimizer.refresh()
        assert sum(rows_of(model)) == 2


def train_half_an_epoch(job):
    with launch(job) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("all"), crash_at=2)


NEVER_CLOSES = """
import sys, paceline, state_support
_, optimizer = state_support.wrap(paceline.connect(sys.argv[1]))
epochs = optimizer.epochs("run", 1)
for _ in epochs:
    break
log = open(sys.argv[2], "w")
log.write("stopped")
"""


def test_a_restart_that_stops_atop_a_half_trained_epoch_ends_with_an_error(job, tmp_path):
    train_half_an_epoch(job)
    command = [sys.executable, "-c", NEVER_CLOSES, job, tmp_path / "log"]
    ended = subprocess.run(command, cwd=Path(__file__).parent, capture_output=True, text=True)
    assert ended.returncode == 1
    assert "partly trained" in ended.stderr
    assert (tmp_path / "log").read_text() == "stopped"


def test_a_restart_cannot_skip_the_rest_of_a_half_trained_epoch(job):
    train_half_an_epoch(job)
    with launch(job) as (model, optimizer):
        with pytest.raises(paceline.InvalidArgument, match="partly trained"):
            list(optimizer.epochs("run", 1))
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("all"))
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("how", ["state_dict", "pickle", "export"])
def test_a_restart_that_stops_atop_a_half_trained_epoch_cannot_save(job, tmp_path, how):
    train_half_an_epoch(job)
    with launch(job) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            break
        save = {
            "state_dict": model.state_dict,
            "pickle": partial(pickle.dumps, model),
            "export": partial(paceline.export, tmp_path / "model", job),
        }[how]
        with pytest.raises(paceline.InvalidArgument, match="partly trained"):
            save()
