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
    Stateful,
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
from paceline import _records as records
from paceline import _seats
from paceline.torch.state.epochs import Epochs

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
        if state["bad"] == 3 and is_plain:
            break
        if state["bad"] == 3:
            optimizer.stop_job()
    return state, optimizer.param_groups[0]["lr"], rows_of(model)


def in_pytorch():
    return stop_early(model := Tally(), torch.optim.SGD(model.parameters(), 1.0))


def test_epochs_go_on_with_their_state_and_schedulers(job):
    crashes = [(0, "after the edit"), (2, "top"), (3, "before the edit"), (3, "after the edit")]
    for crash_at in [*crashes, (7, "after the edit"), None, None]:
        with launch(job) as made:
            assert_close(stop_early(*made, crash_at), in_pytorch())
            assert crash_at is None


def test_rank_0_may_judge_for_all(job):
    results = on_ranks(job, lambda *made: stop_early(*made[:2], judges=made[2] == 0))
    assert_close(results, [in_pytorch()] * 2)


def test_workers_with_no_ranks_all_judge(job):
    made = [wrap(paceline.connect(job)) for _ in range(3)]
    assert_close(in_threads(*(partial(stop_early, *it) for it in made)), [in_pytorch()] * 3)


def test_all_get_rank_0s_state_where_their_changes_differ(job):
    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1, state := {"both": None}):
            together.wait(120)
            if rank == 0:
                until_awaited(job, "w0")
            state.update({"both": rank} | ({} if rank else {"of 0": True}))
        return state

    together = threading.Barrier(2)
    assert on_ranks(job, script) == [{"both": 0, "of 0": True}] * 2


def edit(model, optimizer, state):
    with optimizer.editing("decay"):
        halve(model)


ACTS = {
    "changed `state`": lambda model, optimizer, state: state.update(best=1),
    "a rate": lambda model, optimizer, state: optimizer.param_groups[0].update(lr=0.5),
    "made editing": edit,
    "left the epochs": lambda *_: "break",
}


@pytest.mark.parametrize("act", ACTS)
@pytest.mark.parametrize(
    ("decided_by", "actor", "comes"), [("rank 0", 1, "last"), ("any", 0, "first")]
)
def test_what_a_deciding_worker_has_not_done_is_refused_on_all(job, decided_by, actor, comes, act):
    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1, state := {"best": 9}, decided_by=decided_by):
            together.wait(120)
            train(model, optimizer, items("epoch"))
            if (rank == actor) == (comes == "last"):
                until_awaited(job, f"w{rank}")
            if rank == actor and ACTS[act](model, optimizer, state) == "break":
                break
        train(model, optimizer, items("later"))

    def refused(model, optimizer, rank):
        with pytest.raises(paceline.InvalidArgument, match=f"{act}.*one that decides has not"):
            script(model, optimizer, rank)
        optimizer.refresh()

    def mended(model, optimizer, rank):
        return list(optimizer.epochs("run", 1, {"best": 9}, decided_by=decided_by))

    together = threading.Barrier(2)
    resume = act != "left the epochs"  # Otherwise that worker is refused, and the others wait.
    on_ranks(job, refused, resume=resume)
    assert in_job(job) == [1] * ROWS
    assert not resume or [0] in on_ranks(job, mended)


OWN_ENTRIES = {
    r"state\['\d'\]": lambda state, rank: state.update({str(rank): 1}),
    r"state\['list'\]\[\d\]": lambda state, rank: state["list"].__setitem__(rank, 1),
    r"state\['dict'\]\[\d\]": lambda state, rank: state["dict"].update({rank: 1}),
}


@pytest.mark.parametrize("entry", OWN_ENTRIES)
@pytest.mark.parametrize("decided_by", ["rank 0", "any"])
def test_an_entry_that_only_another_rank_changes_is_refused(job, decided_by, entry):
    def script(model, optimizer, rank):
        state = {"epoch": None, "list": [0, 0], "dict": {}}
        epochs = optimizer.epochs("run", 1, state, decided_by=decided_by)
        state["epoch"] = next(epochs)
        together.wait(120)
        OWN_ENTRIES[entry](state, rank)
        with pytest.raises(paceline.InvalidArgument, match=f"changed {entry}.*Rank 0 decides"):
            next(epochs)

    together = threading.Barrier(2)
    on_ranks(job, script)


@pytest.mark.parametrize("phases", [[2], [1, 1]])
def test_ranks_that_judge_their_own_shards_get_rank_0s_state_and_are_told(job, caplog, phases):
    def script(model, optimizer, rank):
        state = {"best": 9, "bad": 0}
        turns = (it for at, n in enumerate(phases) for it in optimizer.epochs(f"{at}", n, state))
        for epoch, _ in enumerate(turns):
            together.wait(120)
            loss = [[2, 3], [3, 1]][rank][epoch]
            state.update({"best": loss} if loss < state["best"] else {"bad": state["bad"] + 1})
        return state

    together = threading.Barrier(2)
    assert on_ranks(job, script) == [{"best": 2, "bad": 1}] * 2
    assert caplog.text.count("undone this worker's change of state['best']") == 1


def test_a_change_that_comes_after_the_commit_is_refused_too(job):
    with launch(job, rank=0) as (_, first), launch(job, rank=1) as (_, late):
        next(own := first.epochs("run", 1, {"best": 9}))
        next(others := late.epochs("run", 1, state := {"best": 9}))
        take_for_dead(late)
        assert list(own) == []
        state["best"] = 1
        with pytest.raises(paceline.InvalidArgument, match="one that decides has not"):
            next(others)


def take_for_dead(optimizer):
    optimizer._rig.course._epochs.leave()


def test_a_slow_rank_judges_the_weights_from_before_anothers_edit(job):
    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            together.wait(120)
            train(model, optimizer, items("epoch"))
            if rank:
                until_awaited(job, "w1")
            seen = rows_of(model)[0]
            with optimizer.editing("decay"):
                halve(model)
        return seen, rows_of(model)[0]

    together = threading.Barrier(2)
    assert on_ranks(job, script) == [(1, 0.5)] * 2


def test_every_rank_validates_all_steps_of_an_epoch_over_own_batches(job):
    paceline.set_mode("async", job)
    begun = threading.Barrier(2)

    def script(model, optimizer, rank):
        for epoch in optimizer.epochs("run", 2):
            begun.wait(120)
            if rank == 0:
                until(lambda done=epoch + 1: in_job(job)[-1] == done)
                assert in_job(job)[:2] == [epoch, epoch + 1]
            train(model, optimizer, Stateful(share_of(rank)))
            assert rows_of(model) == [epoch + 1] * ROWS  # The quicker rank has waited.
        return rows_of(model)

    assert on_ranks(job, script, workers=2) == [[2] * ROWS] * 2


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
            next(optimizer.epochs("run", 1, state))
    for made, message in (Crash(), "plain"), (nn.Linear(1, 1), "Make it above"):
        next(epochs := optimizer.epochs("run", 1, state := {"best": 0}))
        state["best"] = made
        with pytest.raises(ValueError, match=message):
            next(epochs)
    assert list(optimizer.epochs("run", 1, {"best": 0})) == [0]


def test_a_key_that_a_verdict_has_added_or_removed_stays_so(job):
    for count in 1, 2:
        with launch(job) as (_, optimizer):
            for epoch in optimizer.epochs("run", count, state := {"first": 0}):
                state[f"of {epoch}"] = state.pop("first", None)
    assert state == {"of 0": 0, "of 1": None}


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"name": 7}, "name of epochs"),
        ({"count": -1}, "count"),
        ({"decided_by": "all"}, "'rank 0' or 'any'"),
        ({"fingerprint": 7}, "text or bytes"),
        ({"fingerprint": ""}, "not empty"),
    ],
)
def test_a_bad_argument_is_refused_at_the_call(worker, arguments, message):
    with pytest.raises(ValueError, match=message):
        wrap(worker)[1].epochs(**{"name": "run", "count": 1} | arguments)


@pytest.mark.parametrize("other", ["tuesday", b"monday", None])
def test_other_data_is_refused_unless_the_run_is_new(job, other):
    def script(fingerprint, run=""):
        with launch(job, run=run) as (_, optimizer):
            return list(optimizer.epochs("run", 1, fingerprint=fingerprint))

    assert (script("monday"), script("monday")) == ([0], [])
    with pytest.raises(ValueError, match="began with fingerprint='monday'"):
        script(other)
    assert script(other, run="next") == [0]


def test_epochs_within_epochs_are_refused(worker):
    _, optimizer = wrap(worker)
    with pytest.raises(ValueError, match="cannot be nested"):
        [list(optimizer.epochs(f"day {day}", 1)) for day in optimizer.epochs("days", 2)]


def test_an_edit_with_one_name_is_made_once_in_every_epoch(job):
    for count in 1, 2, 2:
        with launch(job, Tally(4)) as (model, optimizer):
            for _ in optimizer.epochs("run", count):
                with optimizer.editing("decay"):
                    halve(model)
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("ends", ["at its count", "by stop_job and a break", "by stop_job"])
@pytest.mark.parametrize("has_new_optimizer", [False, True])
def test_one_launch_may_not_use_a_name_twice(worker, has_new_optimizer, ends):
    model, optimizer = wrap(worker)
    for _ in optimizer.epochs("run", 1):
        train(model, optimizer, items("first"))
        if "stop_job" in ends:
            optimizer.stop_job()
        if "break" in ends:
            break
    if has_new_optimizer:
        model, optimizer = wrap(worker, model)
    with pytest.raises(ValueError, match="been through epochs 'run'"):
        next(optimizer.epochs("run", 2))
    assert list(optimizer.epochs("more", 1)) == [0]


@pytest.mark.parametrize("fingerprint", [None, "same"])
def test_only_its_own_epoch_may_find_a_pass_finished(job, fingerprint):
    def script(name, count, crash_in=None):
        with launch(job) as (model, optimizer):
            for epoch in optimizer.epochs(name, count):
                train(model, optimizer, paceline.Pass("all", ROWS, 6, fingerprint=fingerprint))
                if epoch == crash_in:
                    raise Crash

    script("monday", 1, crash_in=0)
    script("monday", 1)
    for name, count in ("tuesday", 1), ("monday", 2):
        with pytest.raises(ValueError, match="belongs to epochs 'monday', epoch 0"):
            script(name, count)
    assert in_job(job) == [1] * ROWS


def test_an_epoch_is_refused_a_pass_that_was_trained_outside_epochs(job):
    with launch(job) as made:
        train(*made, items("a"))
    with launch(job) as made, pytest.raises(ValueError, match="a loop outside epochs"):
        [train(*made, items("a")) for _ in made[1].epochs("run", 1)]


def test_an_epoch_that_a_stop_has_cut_short_raises_and_goes_on_in_a_restart(job):
    for stops in (True, False):
        stop = pytest.raises(paceline.Stopped, match=r"catch paceline\.Stopped")
        with launch(job) as (model, optimizer), stop if stops else contextlib.nullcontext():
            for epoch in optimizer.epochs("run", 2, state := {"partial": False, "seen": []}):
                for batch in optimizer.steps(items(f"epoch {epoch}")):
                    model(batch).backward()
                    optimizer.step()
                    if stops and epoch == 1:
                        optimizer.stop_job()
                state["seen"].append(sum(rows_of(model)))
                state["partial"] |= optimizer.worker.stopped
    assert state == {"partial": False, "seen": [ROWS, 2 * ROWS]}


@pytest.mark.parametrize("leaves_by", ["stop_job and break", "stop_job"])
@pytest.mark.parametrize("then", ["scores", "edits", "trains", "has a new optimizer"])
def test_epochs_that_were_left_are_over_once_the_script_has_gone_on(job, leaves_by, then):
    given = []
    for _ in range(2):
        with launch(job, run="day") as (model, optimizer):
            for epoch in optimizer.epochs("run", 4, state := {"seen": []}):
                given.append(epoch)
                train(model, optimizer, items(f"epoch {epoch}"))
                state["seen"].append(rows_of(model)[0])
                if state["seen"][-1] == 2:
                    optimizer.stop_job("early")
                    if "break" in leaves_by:
                        break
            optimizer.worker.clear_stop()
            if then == "has a new optimizer":
                model, optimizer = wrap(optimizer.worker, model, run="day")
            if then == "edits":
                with optimizer.editing("the best"):
                    halve(model)
            elif then != "scores":
                train(model, optimizer, items("fine tuning"))
            assert rows_of(model)[0] == {"scores": 2, "edits": 1}.get(then, 3)
        assert state == {"seen": [1, 2]}
    assert given == [0, 1]


@pytest.mark.parametrize("then", ["reads", "trains", "exports", "closes"])
def test_a_break_after_an_edit_is_refused(worker, tmp_path, then):
    model, optimizer = wrap(worker, Tally(4))
    for _ in optimizer.epochs("run", 2):
        edit(model, optimizer, None)
        break
    uses = {
        "reads": lambda: rows_of(model),
        "trains": lambda: train(model, optimizer, items("later")),
        "exports": lambda: paceline.export(tmp_path / "saved", worker.job),
        "closes": worker.close,
    }
    with pytest.raises(ValueError, match=r"nothing of that edit. Call optimizer.stop_job\(\)"):
        uses[then]()
    optimizer.refresh()
    assert rows_of(model) == in_job(worker.job) == [4] * ROWS


@pytest.mark.parametrize("first", ["an edit", "stop_job"])
def test_a_loop_after_an_epochs_verdict_is_refused(job, first):
    with launch(job, Tally(4)) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            edit(model, optimizer, None) if first == "an edit" else optimizer.stop_job()
            with pytest.raises(ValueError, match="come after its loops"):
                train(model, optimizer, items("epoch"))
            raise Crash
    assert in_job(job) == [4] * ROWS


def test_a_change_after_a_verdicts_edit_is_refused(job):
    with launch(job, Tally(4)) as (model, optimizer):
        next(epochs := optimizer.epochs("run", 1))
        edit(model, optimizer, None)
        halve(model)
        with pytest.raises(ValueError, match="changed since this epoch's edit"):
            next(epochs)
        optimizer.refresh()
    assert in_job(job) == [4] * ROWS


def test_more_epochs_are_refused_once_the_script_has_gone_on_from_them(job):
    def script(count):
        with launch(job) as (model, optimizer):
            for epoch in optimizer.epochs("run", count):
                train(model, optimizer, items(f"epoch {epoch}"))
            train(model, optimizer, items("fine tuning"))

    script(1)
    with pytest.raises(ValueError, match="cannot come in their place"):
        script(2)
    script(1)
    assert in_job(job) == [2] * ROWS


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


def test_containers_within_the_state_are_filled_in_place_wherever_they_are(job):
    def script(epochs):
        losses, first, sums, moved, twice = [], [-1], torch.zeros(1), [], {"scores": {}}
        history = {"losses": losses, "latest": first, "sums": [sums], "here": moved}
        state = {"history": history, "log": {"runs": [twice], "current": twice}}
        for epoch in epochs(state):
            losses.append(epoch)
            sums += epoch
            history["latest"] = [epoch]
            twice["scores"][epoch] = True
            moved.append(epoch)
            if epoch == 0:
                state["there"] = history.pop("here")
        return state, losses, first, sums, moved, twice

    for count in 1, 2, 4:
        with launch(job) as (_, optimizer):
            got = script(partial(optimizer.epochs, "run", count))
    assert_close(got, script(lambda _: range(4)))


def test_other_ranks_get_rank_0s_values_in_their_own_containers(job):
    def script(model, optimizer, rank):
        losses = []
        for epoch in optimizer.epochs("run", 2, {"history": {"losses": losses}}):
            if rank == 0:
                losses.append(epoch)
        return losses

    assert on_ranks(job, script) == [[0, 1]] * 2


def test_an_epoch_may_have_several_passes(job):
    for crash_in in ("0 a", "0 b", "1 a", None):
        with launch(job, rank=0) as (model, optimizer):
            for epoch in optimizer.epochs("run", 2, state := {"tops": 0, "seen": []}):
                state["tops"] += 1
                for name in (f"{epoch} a", f"{epoch} b"):
                    train(model, optimizer, items(name), 2 if name == crash_in else None)
                state["seen"].append(sum(rows_of(model)))
    assert state == {"tops": 2, "seen": [2 * ROWS, 4 * ROWS]}


@pytest.mark.parametrize("from_step", [0, 3])
def test_a_change_to_the_state_is_refused_in_a_loop_that_a_restart_would_take_up(worker, from_step):
    def count(batches):
        for index, batch in enumerate(optimizer.steps(batches)):
            model(batch).backward()
            optimizer.step()
            state["steps"] += index >= from_step

    model, optimizer = wrap(worker)
    for _ in optimizer.epochs("run", 1, state := {"steps": 0}):
        with pytest.raises(ValueError, match="changed within a loop"):
            count(items("day"))
        break
    assert sum(in_job(worker.job)) == (2 if from_step == 0 else ROWS)


def test_a_verdict_that_runs_again_finds_the_weights_from_before_its_edit(job):
    for crashes in True, False, False:
        with launch(job, Tally(3)) as (model, optimizer):
            for _ in optimizer.epochs("run", 1, state := {"halved": 0}):
                train(model, optimizer, items("first"))
                if rows_of(model)[0] > 3:
                    with optimizer.editing("shrink"):
                        halve(model)
                    state["halved"] += 1
                if crashes:
                    raise Crash
        assert in_job(job) == [4 if crashes else 2] * ROWS
    assert state == {"halved": 1}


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


def test_long_names_and_counts_will_do(worker):
    model, optimizer = wrap(worker)
    train(model, optimizer, items("p" * 255))
    assert next(optimizer.epochs("e" * 255, sys.maxsize)) == 0


@pytest.mark.parametrize("stopper", [0, 1])
def test_any_ranks_stop_reaches_all_with_the_state_that_led_to_it(job, stopper):
    def script(model, optimizer, rank):
        for epoch in optimizer.epochs("run", 3, state := {"last": None}):
            together.wait(120)
            train(model, optimizer, items(f"epoch {epoch}"))
            if rank == 0:
                state["last"] = epoch
            if (rank, epoch) == (stopper, 1):
                optimizer.stop_job()
        return state, rows_of(model)

    together = threading.Barrier(2)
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


@pytest.mark.parametrize("use", ["a read", "an edit", "a pause", "a refresh"])
def test_a_worker_that_was_left_behind_judges_nothing_and_takes_the_jobs_state(job, use):
    paceline.set_mode("async", job)
    with launch(job) as (model, late), launch(job) as (other_model, other):
        epochs = late.epochs("run", 4, state := {"best": 9})
        assert next(epochs) == 0
        take_for_dead(late)
        for epoch in other.epochs("run", 2, others := {"best": 9}):
            train(other_model, other, items(f"epoch {epoch}"))
            others["best"] = 5 - epoch
        train(model, late, items("epoch 0"))
        uses = {
            "a read": lambda: rows_of(model),
            "an edit": lambda: edit(model, late, None),
            "a pause": lambda: late.paused().__enter__(),
            "a refresh": late.refresh,
        }
        with pytest.raises(ValueError, match=r"epoch 0 without it. Start it again"):
            uses[use]()
        state["best"] = 8
        late.stop_job()
        assert (next(epochs), state, other.worker.stopped) == (2, {"best": 4}, False)
        epochs.close()


def test_a_worker_that_comes_just_before_the_commit_is_awaited(job, monkeypatch):
    """It would otherwise begin an epoch that is over, and could not validate."""

    def script(worker):
        model, optimizer = wrap(worker)
        seen = []
        with worker:
            for epoch in optimizer.epochs("run", 2):
                if worker.name == "late" and epoch == 0:
                    has_entered.set()
                    until_awaited(job, "late")
                train(model, optimizer, items(f"epoch {epoch}"))
                seen.append(rows_of(model)[0])
        return seen

    def write_late(*arguments):
        has_met.set()
        assert has_entered.wait(120)
        write(*arguments)

    def join_late():
        assert has_met.wait(120)
        return script(paceline.connect(job, "late"))

    has_met, has_entered, write = threading.Event(), threading.Event(), Epochs._write
    monkeypatch.setattr(Epochs, "_write", write_late)
    assert in_threads(lambda: script(paceline.connect(job)), join_late) == [[1, 2]] * 2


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
                loops[:] = [optimizer.epochs("run", 3, state)]
    assert state == {"count": 3}
    assert given == ([0, 0, 1, 1, 2, 2] if begins_anew else [0, 1, 2])


@pytest.mark.parametrize("source", ["pass", "own"])
def test_an_epoch_waits_for_what_only_a_rank_that_restarts_can_do(job, source):
    def script(model, optimizer, rank, crash_at=None):
        for _ in optimizer.epochs("run", 1, state := {"is_judged": False}):
            batches = items("all") if source == "pass" else Stateful(share_of(rank))
            train(model, optimizer, batches, crash_at)
            if crash_at:
                raise Crash  # The other rank has taken the whole pass.
            is_whole = min(rows_of(model)) > 0
            state["is_judged"] |= rank == 0
        return state["is_judged"] and is_whole

    def with_restart(model, optimizer, rank):
        with contextlib.suppress(Crash), optimizer.worker:
            return script(model, optimizer, rank, crash_at=None if rank else 1)
        until(lambda: in_job(job)[1::2] == [1] * (ROWS // 2))
        with launch(job, name="w0", rank=0, workers=2) as made:
            return script(*made, 0)

    assert list(on_ranks(job, with_restart, workers=2)) == [True, True]


@pytest.mark.parametrize("rank_0", ["has yet to enter", "has died"])
def test_the_timeout_ends_the_wait_for_rank_0_and_the_same_iterator_goes_on(job, rank_0):
    def run_rank_0(crash_at=None):
        with launch(job, rank=0) as (model, optimizer):
            for _ in optimizer.epochs("run", 1, state := {"best": 1}):
                train(model, optimizer, items("all"), crash_at)
                state["best"] = 0

    def go_on():
        while True:
            with contextlib.suppress(paceline.Unavailable):
                return [train(model, optimizer, items("all")) for _ in epochs]

    run_rank_0(crash_at=1) if rank_0 == "has died" else wrap(paceline.connect(job))[
        1
    ].worker.close()
    with launch(job, rank=1) as (model, optimizer):
        epochs = optimizer.epochs("run", 1, state := {"best": 1}, timeout=2)
        with pytest.raises(paceline.Unavailable, match="rank 0 to come through"):
            [train(model, optimizer, items("all")) for _ in epochs]
        in_threads(run_rank_0, go_on)
    assert (state, in_job(job)) == ({"best": 0}, [1] * ROWS)


def test_epochs_that_any_worker_decides_go_on_without_rank_0(job):
    for rank, crash_at in (0, 1), (1, None):
        with launch(job, rank=rank) as (model, optimizer):
            for _ in optimizer.epochs("run", 1, decided_by="any"):
                train(model, optimizer, items("all"), crash_at)
    assert in_job(job) == [1] * ROWS


def test_a_rank_with_fewer_batches_is_awaited_in_the_next_epoch(job):
    def script(model, optimizer, rank):
        first_clocks = []
        for _ in optimizer.epochs("run", 3):
            time.sleep(0.5 * rank)
            clocks = []
            for batch in optimizer.steps(Stateful(share_of(rank)[rank:])):
                clocks.append(optimizer.clock)
                optimizer.backward(model(batch), len(batch))
                optimizer.step()
            first_clocks.append(clocks[0])
        return first_clocks

    longer, shorter = on_ranks(job, script, workers=2)
    assert longer == shorter


def test_a_rate_that_one_rank_sets_at_the_top_of_an_epoch_is_refused(job):
    paceline.set_mode("async", job)
    with launch(job, rank=0) as (model, optimizer), launch(job, rank=1) as (other_model, other):
        next(own := optimizer.epochs("run", 1))
        next(others := other.epochs("run", 1))
        with contextlib.suppress(Crash):
            train(other_model, other, items("all"), crash_at=1)
        optimizer.param_groups[0]["lr"] = 0.5
        with pytest.raises(paceline.InvalidArgument, match="began with the rates"):
            train(model, optimizer, items("all"))
        for each in own, others:
            each.close()
    assert sum(in_job(job)) == 2


def test_a_worker_that_enters_epochs_does_not_wait_for_one_that_is_paused(job):
    with launch(job) as (model, optimizer), launch(job) as (_, idle), idle.paused():
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("all"), timeout=20)
    assert in_job(job) == [1] * ROWS
