"""epochs() keeps what a script decides, through restarts and for all workers."""

import contextlib
import sys
import threading
import time
from functools import partial

import pytest
import torch
from state_support import (
    ROWS,
    Crash,
    Tally,
    halve,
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
from torch import nn
from torch.optim import lr_scheduler
from torch.testing import assert_close

import paceline
import paceline.torch as pt
from paceline import _seats
from paceline.torch.state import records

LOSSES = [5, 4, 4.5, 4.5, 3, 3.5, 3.5, 3.5, 1]


def stop_early(model, optimizer, crash_at=None, judges=True):
    """It also runs on a plain optimizer."""
    is_plain = not isinstance(optimizer, pt.Optimizer)
    plateau = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=1)
    decay = lr_scheduler.ExponentialLR(optimizer, 0.9)
    state = {"best": float("inf"), "bad": 0, "seen": []}

    def point(name):
        if crash_at == (epoch, name):
            raise Crash

    for epoch in range(9) if is_plain else optimizer.epochs("run", 9, state):
        point("top")
        if is_plain:
            model(range(ROWS)).backward()
            optimizer.step()
            optimizer.zero_grad()
        else:
            train(model, optimizer, items(f"epoch {epoch}", 6))
        decay.step()
        if judges:
            plateau.step(LOSSES[epoch])
            state["seen"].append(rows_of(model)[0])
            state["bad"] = 0 if LOSSES[epoch] < state["best"] else state["bad"] + 1
            state["best"] = min(state["best"], LOSSES[epoch])
        point("before the edit")
        with contextlib.nullcontext() if is_plain else optimizer.editing(f"decay {epoch}"):
            halve(model)
        point("after the edit")
        if state["bad"] == 3:
            break
    return state, optimizer.param_groups[0]["lr"], rows_of(model)


def in_pytorch():
    return stop_early(model := Tally(), torch.optim.SGD(model.parameters(), 1.0))


def test_epochs_go_on_with_their_state_and_schedulers(job):
    """After an edit, a restart can no longer validate the weights that came before it."""
    crashes = [(0, "after the edit"), (2, "top"), (3, "before the edit"), (3, "after the edit")]
    for crash_at in [*crashes, (7, "after the edit"), None, None]:
        with launch(job) as made:
            assert_close(stop_early(*made, crash_at), in_pytorch())
            assert crash_at is None


@pytest.mark.parametrize("has_ranks", [False, True])
def test_one_worker_may_judge_for_all(job, monkeypatch, has_ranks):
    if not has_ranks:
        monkeypatch.setattr("paceline.torch.state.course.rank_of", lambda _: None)
    results = on_ranks(job, lambda *made: stop_early(*made[:2], judges=made[2] == 0))
    assert_close(results, [in_pytorch()] * 2)


def test_all_get_each_ranks_changes_and_rank_0s_count_where_they_differ(job):
    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1, state := {"both": None}):
            if rank == 0:
                until_awaited(job, "w0")
            state.update({"both": rank, f"of {rank}": True})
        return state

    assert on_ranks(job, script) == [{"both": 0, "of 0": True, "of 1": True}] * 2


def test_a_rank_that_an_edit_did_not_wait_for_keeps_what_it_has_judged(job):
    is_edited = threading.Event()

    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1, state := {"seen": None}):
            train(model, optimizer, items("epoch"))
            if rank:
                assert is_edited.wait(120)
                state["seen"] = rows_of(model)[0]
            with optimizer.editing("decay"):
                halve(model)
            is_edited.set()
        return state

    assert on_ranks(job, script) == [{"seen": 1}] * 2


def test_every_rank_validates_all_steps_of_an_epoch_over_own_batches(job):
    paceline.set_mode("async", job)
    begun = threading.Barrier(2)

    def script(model, optimizer, rank):
        for epoch in optimizer.epochs("run", 2):
            begun.wait(120)
            if rank == 0:
                until(lambda done=epoch + 1: in_job(job)[-1] == done)
                until_awaited(job, "w0")
                assert in_job(job)[:2] == [epoch, epoch + 1]
            train(model, optimizer, share_of(rank))
            assert rows_of(model) == [epoch + 1] * ROWS  # The quicker rank has waited.
        return rows_of(model)

    assert on_ranks(job, script) == [[2] * ROWS] * 2


def test_a_large_state_is_saved_whole_and_once(job, monkeypatch):
    monkeypatch.setattr(records, "_PART_BYTES", 2**19)
    sizes = []
    for count in (1, 2, 3, 3):
        with launch(job) as (_, optimizer):
            best = nn.Linear(500, 600)
            for epoch in optimizer.epochs("run", count, {"best": best}):
                nn.init.constant_(best.weight, epoch)
            assert set(best.weight.flatten().tolist()) == {count - 1}
        sizes += [it["rows"] for it in paceline.list_tables(job) if it["name"] == records.TABLE]
    assert sizes[-1] < 1.01 * sizes[1]


def test_the_model_and_the_optimizer_may_be_in_the_state(job):
    for crash_at in (2, None):
        with launch(job) as (model, optimizer):
            state = {"model": model, "optimizer": optimizer, "seen": (seen := [])}
            for epoch in optimizer.epochs("run", 3, state):
                train(model, optimizer, items(f"epoch {epoch}"))
                if epoch == crash_at:
                    raise Crash
                optimizer.param_groups[0]["lr"] /= 2
                state["seen"].append(epoch)
                assert crash_at is None or seen is state["seen"]
    assert (in_job(job), state["seen"]) == ([1.75] * ROWS, [0, 1, 2])
    assert optimizer.param_groups[0]["lr"] == 0.125


def test_state_that_the_job_could_not_give_back_is_refused(worker):
    _, optimizer = wrap(worker)
    for state, message in ({"best": Crash()}, "'best'.*plain"), ({1: 0}, "strings as keys"):
        with pytest.raises(ValueError, match=message):
            optimizer.epochs("run", 1, state)
    for change, message in (dict.clear, "removed"), (lambda it: it.update(best=Crash()), "plain"):
        next(epochs := optimizer.epochs("run", 1, state := {"best": 0}))
        change(state)
        with pytest.raises(ValueError, match=message):
            next(epochs)
    assert list(optimizer.epochs("run", 1, {"best": 0})) == [0]


def test_epochs_within_epochs_are_refused(worker):
    _, optimizer = wrap(worker)
    with pytest.raises(ValueError, match="within this one"):
        [list(optimizer.epochs(f"day {day}", 1)) for day in optimizer.epochs("days", 2)]


def test_an_edit_with_one_name_in_every_epoch_is_refused_after_a_restart_too(job):
    def script(count):
        with launch(job, Tally(4)) as (model, optimizer):
            for _ in optimizer.epochs("run", count):
                with optimizer.editing("decay"):
                    halve(model)

    script(1)
    with pytest.raises(ValueError, match="a name of its own"):
        script(2)


def test_only_its_own_epoch_may_find_a_pass_finished(job):
    def script(run, count, crash_in=None, **fingerprint):
        with launch(job) as (model, optimizer):
            for epoch in optimizer.epochs(run, count):
                train(model, optimizer, paceline.Pass(f"all {fingerprint}", ROWS, 6, **fingerprint))
                if epoch == crash_in:
                    raise Crash

    script("monday", 1, crash_in=0)
    script("monday", 1)
    with pytest.raises(ValueError, match="fingerprint"):
        script("tuesday", 1)
    with pytest.raises(ValueError, match="finished in epoch 0"):
        script("wednesday", 2, fingerprint="same")
    assert in_job(job) == [2] * ROWS


def test_an_epoch_is_refused_if_other_epochs_have_finished_all_its_passes(job):
    def script(run, *names):
        with launch(job) as (model, optimizer):
            for _ in [0] if run is None else optimizer.epochs(run, 1):
                for name in names:
                    train(model, optimizer, items(name))

    script(None, "a")
    script("port to epochs()", "a")
    script("monday", "a", "b")
    for _ in range(2):
        with pytest.raises(ValueError, match="as 'monday' has 'b'"):
            script("tuesday", "b")
    script("tuesday", "b", "c")
    script("tuesday", "b", "c")
    assert in_job(job) == [3] * ROWS


def test_an_epoch_that_a_stop_has_cut_short_is_judged_again(job):
    for stops in (True, False):
        with launch(job) as (model, optimizer):
            for epoch in optimizer.epochs("run", 2, state := {"partial": False, "seen": []}):
                for batch in optimizer.steps(items(f"epoch {epoch}")):
                    model(batch).backward()
                    optimizer.step()
                    if stops and epoch == 1:
                        optimizer.stop_job()
                state["seen"].append(sum(rows_of(model)))
                state["partial"] |= optimizer.worker.stopped
    assert state == {"partial": False, "seen": [ROWS, 2 * ROWS]}


@pytest.mark.parametrize("leaves_by", ["break", "stop_job"])
@pytest.mark.parametrize("then", ["scores", "edits", "trains"])
def test_epochs_that_were_left_are_over_once_the_weights_have_changed_since(job, leaves_by, then):
    given = []
    for _ in range(2):
        with launch(job) as (model, optimizer):
            for epoch in optimizer.epochs("run", 4, state := {"seen": []}):
                given.append(epoch)
                train(model, optimizer, items(f"epoch {epoch}"))
                state["seen"].append(rows_of(model)[0])
                if state["seen"][-1] == 2:
                    if leaves_by == "break":
                        break
                    optimizer.stop_job("early")
            optimizer.worker.clear_stop()
            if then == "edits":
                with optimizer.editing("the best"):
                    halve(model)
            elif then == "trains":
                train(model, optimizer, items("fine tuning"))
            for _ in optimizer.steps([[0]]):
                optimizer.skip()
        assert state == {"seen": [1, 2]}
    assert given == [0, 1] + [1] * (then == "scores")


def test_what_the_script_has_put_in_its_state_is_filled_in_place(job):
    for count in (1, 2, 3):
        with launch(job) as (_, optimizer):
            losses, slow, by_epoch, shared = [], torch.zeros(2), {}, []
            state = {"losses": losses, "slow": slow, "all": by_epoch, "a": shared, "b": shared}
            for epoch in optimizer.epochs("run", count, state):
                losses.append(epoch)
                slow += 1
                by_epoch[epoch] = True
                state["a"] = [*state["a"], epoch]
    assert (losses, slow.tolist(), list(by_epoch)) == ([0, 1, 2], [3, 3], [0, 1, 2])
    assert (state["a"], state["b"]) == (losses, [])


def test_what_was_judged_before_a_loop_is_not_judged_again(job):
    for crash_in in ("0 a", "0 b", "1 a", None):
        with launch(job, rank=0) as (model, optimizer):
            for epoch in optimizer.epochs("run", 2, state := {"seen": [], "has_fraction": False}):
                for name in (f"{epoch} a", f"{epoch} b"):
                    state["seen"].append(total := sum(rows_of(model)))
                    state["has_fraction"] |= total % ROWS > 0
                    train(model, optimizer, items(name), 2 if name == crash_in else None)
    assert state == {"seen": [0, ROWS, 2 * ROWS, 3 * ROWS], "has_fraction": False}


@pytest.mark.parametrize("from_step", [0, 3])
def test_a_change_to_the_state_is_refused_in_a_loop_that_a_restart_would_take_up(worker, from_step):
    def count(batches):
        for index, batch in enumerate(optimizer.steps(batches)):
            model(batch).backward()
            optimizer.step()
            state["steps"] += index >= from_step

    model, optimizer = wrap(worker)
    for _ in optimizer.epochs("run", 1, state := {"steps": 0}):
        count(share_of(0, 1))
        with pytest.raises(ValueError, match=r"\['steps'\].*between loops"):
            count(items("day"))
    assert sum(in_job(worker.job)) == (ROWS + 2 if from_step == 0 else 2 * ROWS)


@pytest.mark.parametrize("has_second_loop", [False, True])
def test_a_restart_that_leaves_out_an_edit_is_refused_until_it_comes_to_it(job, has_second_loop):
    def script(is_if_inside, crashes=False):
        with launch(job, Tally(3)) as (model, optimizer):
            for _ in optimizer.epochs("run", 1, state := {"halved": 0}):
                train(model, optimizer, items("first"))
                is_large = rows_of(model)[0] > 3
                if is_large or is_if_inside:
                    with optimizer.editing("shrink"):
                        if is_large:
                            halve(model)
                            state["halved"] += 1
                if crashes:
                    raise Crash
                if has_second_loop:
                    train(model, optimizer, items("second"))
            return state

    script(is_if_inside=False, crashes=True)
    with pytest.raises(ValueError, match=r"editing\('shrink'\).*inside the block"):
        script(is_if_inside=False)
    assert in_job(job) == [2] * ROWS
    assert script(is_if_inside=True) == {"halved": 1}


def test_what_an_epoch_has_thawed_or_frozen_stays_so(job):
    for count in (2, 3, 4, 5):
        with launch(job) as (model, optimizer):
            model.rows.requires_grad_(False)
            for epoch in optimizer.epochs("run", count):
                if epoch in (1, 3):
                    model.rows.requires_grad_(epoch == 1)
                train(model, optimizer, items(f"epoch {epoch}", 12))
    assert in_job(job) == [2] * ROWS


def test_all_end_with_an_edit_that_rank_0_has_made_alone(job):
    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("epoch"))
            if rank == 0:
                with optimizer.editing("decay"):
                    halve(model)
        return rows_of(model)

    assert on_ranks(job, script) == [[0.5] * ROWS] * 2


def test_epochs_over_own_batches_wait_for_a_rank_that_starts_late(job, monkeypatch):
    def script(rank):
        if rank:
            until_awaited(job, "rank 1")
        with launch(job, rank=rank) as (model, optimizer):
            for _ in optimizer.epochs("run", 2):
                train(model, optimizer, share_of(rank))

    monkeypatch.setenv("WORLD_SIZE", "2")
    in_threads(partial(script, 0), partial(script, 1))
    assert in_job(job) == [2] * ROWS


def test_long_names_and_counts_will_do(worker):
    model, optimizer = wrap(worker)
    train(model, optimizer, items("p" * 255))
    assert next(optimizer.epochs("e" * 255, sys.maxsize)) == 0


def test_a_stop_reaches_all_with_the_state_that_led_to_it(job):
    def script(model, optimizer, rank):
        for epoch in optimizer.epochs("run", 3, state := {"last": None}):
            train(model, optimizer, items(f"epoch {epoch}"))
            if rank == 0:
                state["last"] = epoch
                epoch == 1 and optimizer.stop_job()
        return state, rows_of(model)

    assert on_ranks(job, script) == [({"last": 1}, [2] * ROWS)] * 2


@pytest.mark.parametrize(
    ("saved_in", "undone", "raises"),
    [(1, "in the loop", False), (0, "in the loop", True), (1, "after it", True)],
)
def test_a_rollback_loses_no_epoch(job, tmp_path, saved_in, undone, raises):
    def script(rolls_back):
        with launch(job) as (model, optimizer):

            def point(name):
                if rolls_back and (epoch, name) == (1, undone) and not worker.rolled_back_at:
                    roll_back(job, tmp_path / "saved", worker)

            worker = optimizer.worker
            for epoch in optimizer.epochs("run", 3, state := {"judged": 0}):
                if rolls_back and epoch == saved_in:
                    paceline.checkpoint(tmp_path / "saved", job)
                for batch in optimizer.steps(items(f"epoch {epoch}")):
                    model(batch).backward()
                    optimizer.step()
                    point("in the loop")
                point("after it")
                state["judged"] += 1
            return rows_of(model), state

    if raises:
        with pytest.raises(paceline.RolledBack, match="Start the script again"):
            script(rolls_back=True)
    assert script(rolls_back=not raises) == ([3] * ROWS, {"judged": 3})


def test_a_rollback_that_is_undone_takes_the_script_on_to_the_jobs_epoch(job, tmp_path):
    with launch(job) as (model, optimizer):
        paceline.checkpoint(tmp_path / "early", job)
        for epoch in optimizer.epochs("run", 2, state := {"judged": 0}):
            train(model, optimizer, items(f"epoch {epoch}"))
            state["judged"] += 1
    paceline.checkpoint(tmp_path / "late", job)
    paceline.restore(tmp_path / "early", job, replace=True)
    with launch(job) as (model, optimizer):
        for epoch in optimizer.epochs("run", 3, state := {"judged": 0}):
            if epoch == 0:
                roll_back(job, tmp_path / "late", optimizer.worker)
            train(model, optimizer, items(f"epoch {epoch}"))
            state["judged"] += 1
    assert (in_job(job), state) == ([3] * ROWS, {"judged": 3})


@pytest.mark.parametrize("ends", ["loop", "pause", "nothing"])
def test_a_worker_that_was_left_behind_takes_the_jobs_state_and_decides_nothing(job, ends):
    paceline.set_mode("async", job)
    with launch(job) as (model, late), launch(job) as (_, other):
        epochs = late.epochs("run", 4, state := {"best": 9})
        assert next(epochs) == 0
        late._rig.course._meeting.leave()  # As when it is declared dead.
        for epoch in other.epochs("run", 2, others := {"best": 9}):
            others["best"] = 5 - epoch
        if ends == "loop":
            train(model, late, [])
        with late.paused() if ends == "pause" else contextlib.nullcontext():
            pass
        assert state == {"best": 9 if ends == "nothing" else 4}
        state["best"] = 8
        late.stop_job()
        with pytest.raises(ValueError, match="finished epoch 'run 0'"), late.editing("its own"):
            pass
        assert (next(epochs), state, other.worker.stopped) == (2, {"best": 4}, False)


@pytest.mark.parametrize("begins_anew", [False, True])
def test_epochs_go_on_after_a_timeout(worker, monkeypatch, begins_anew):
    barrier, failed = _seats.wait, []
    _, optimizer = wrap(worker)

    def late_once(worker, name, number, seconds, **terms):
        if number not in failed:
            failed.append(number)
            raise paceline.Unavailable("another worker is late")
        return barrier(worker, name, number, seconds, **terms)

    monkeypatch.setattr(_seats, "wait", late_once)
    state, given = {"count": 0}, []
    loops = [optimizer.epochs("run", 3, state)]
    while True:
        try:
            for epoch in loops[-1]:
                given.append(epoch)
                state["count"] += 1
            break
        except paceline.Unavailable:
            if begins_anew:
                loops.append(optimizer.epochs("run", 3, state))
    assert state == {"count": 3}
    assert given == ([0, 0, 1, 1, 2, 2] if begins_anew else [0, 1, 2])


@pytest.mark.parametrize("source", ["pass", "own"])
def test_an_epoch_waits_for_what_only_a_rank_that_restarts_can_do(job, source):
    def script(model, optimizer, rank, crash_at=None):
        for _ in optimizer.epochs("run", 1, state := {"is_judged": False}):
            train(model, optimizer, items("all") if source == "pass" else share_of(rank), crash_at)
            if crash_at:
                raise Crash  # The other rank has taken the whole pass.
            is_whole = min(rows_of(model)) > 0
            state["is_judged"] |= rank == 0
        return state["is_judged"] and is_whole

    def with_restart(model, optimizer, rank):
        with contextlib.suppress(Crash), optimizer.worker:
            return script(model, optimizer, rank, crash_at=None if rank else 1)
        until_awaited(job, "rank 0")
        with launch(job, rank=0) as made:
            return script(*made, 0)

    assert list(on_ranks(job, with_restart)) == [True, True]


def test_the_wait_for_a_rank_that_never_returns_names_it(job, monkeypatch):
    monkeypatch.setattr("paceline.torch.state.attendance._SECONDS_FOR_A_RESTART", 0)
    with launch(job, rank=0) as (model, optimizer):
        for _ in optimizer.epochs("run", 1, {"best": 1}):
            train(model, optimizer, items("all"), crash_at=1)
    with launch(job, rank=1) as (model, optimizer):
        next(epochs := optimizer.epochs("run", 1, {"best": 1}))
        train(model, optimizer, items("all"))
        with pytest.raises(paceline.Unavailable, match="rank 0 to come back"):
            next(epochs)


def test_the_timeout_ends_the_wait_for_a_rank_that_never_returns(job):
    with launch(job, rank=0) as (model, optimizer):
        for _ in optimizer.epochs("run", 1, {"best": 1}):
            train(model, optimizer, items("all"), crash_at=1)
    with launch(job, rank=1) as (model, optimizer):
        next(epochs := optimizer.epochs("run", 1, {"best": 1}, timeout=20))
        train(model, optimizer, items("all"))
        with pytest.raises(paceline.Unavailable, match="rank 0"):
            next(epochs)


def test_a_pass_with_nothing_to_decide_goes_on_without_rank_0(job):
    for rank, crash_at in (0, 1), (1, None):
        with launch(job, rank=rank) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                train(model, optimizer, items("all"), crash_at)
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("then", ["close", "train", "stop_job"])
def test_a_restart_does_not_stop_by_what_it_validates_before_the_epochs_loop(job, then):
    def script(crash_at=None, stops=True):
        with launch(job) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                if stops and max(rows_of(model)) > 0:
                    if then == "stop_job":
                        optimizer.stop_job()
                    break
                train(model, optimizer, items("epoch"), crash_at)
            if then == "train" and stops:
                train(model, optimizer, items("later"))

    script(crash_at=2)
    with pytest.raises(paceline.InvalidArgument, match="Validate at the end"):
        script()
    script(stops=False)
    assert in_job(job) == [1] * ROWS


def test_a_rank_with_fewer_batches_is_awaited_in_the_next_epoch(job):
    def script(model, optimizer, rank):
        first_clocks = []
        for _ in optimizer.epochs("run", 3):
            time.sleep(0.5 * rank)
            clocks = []
            for batch in optimizer.steps(share_of(rank)[rank:]):
                clocks.append(optimizer.clock)
                model(batch).backward()
                optimizer.step()
            first_clocks.append(clocks[0])
        return first_clocks

    longer, shorter = on_ranks(job, script)
    assert longer == shorter


@pytest.mark.parametrize("first_launch", ["none", "stopped"])
def test_rank_0_is_awaited_though_this_launch_has_yet_to_see_it(job, monkeypatch, first_launch):
    monkeypatch.setattr("paceline.torch.state.attendance._SECONDS_FOR_A_RESTART", 0)
    with launch(job, rank=0) as (_, optimizer):
        if first_launch == "stopped":
            for _ in optimizer.epochs("run", 1, {"best": 1}):
                optimizer.stop_job()
    with launch(job, rank=1) as (model, optimizer):
        next(epochs := optimizer.epochs("run", 1, {"best": 1}))
        train(model, optimizer, items("all"))
        with pytest.raises(paceline.Unavailable, match="rank 0 to come back"):
            next(epochs)


def test_the_wait_for_ranks_that_never_begin_has_an_end(job, monkeypatch):
    monkeypatch.setattr("paceline.torch.state.attendance._SECONDS_FOR_A_RESTART", 0)
    monkeypatch.setenv("WORLD_SIZE", "2")
    with launch(job, rank=0) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            with pytest.raises(paceline.Unavailable, match=r"2 ranks to begin.*workers="):
                train(model, optimizer, share_of(0))
            break


def test_a_rate_that_one_rank_sets_at_the_top_of_an_epoch_is_refused(job):
    with launch(job, rank=0) as (_, optimizer), launch(job, rank=1) as (_, other):
        next(own := optimizer.epochs("run", 1))
        next(others := other.epochs("run", 1))
        next(loop := iter(other.steps(items("all"))))
        optimizer.param_groups[0]["lr"] = 0.5
        with pytest.raises(paceline.InvalidArgument, match="on every rank"):
            next(iter(optimizer.steps(items("all"))))
        for each in loop, own, others:
            each.close()
    assert in_job(job) == [0] * ROWS
