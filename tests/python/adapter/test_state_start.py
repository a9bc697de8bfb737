"""Starting weights are taken or refused, and never lost or mixed."""

import multiprocessing
import os
import signal
import threading
from contextlib import suppress
from functools import partial

import pytest
import state_support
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
    rows_of,
    train,
    until,
    wrap,
)
from torch import nn

import paceline
import paceline.torch as pt
from paceline._kept import Kept
from paceline._records import Claim
from paceline.torch.loop.schedule import Schedule
from paceline.torch.model.declare import Declarer
from paceline.torch.model.inventory import Converted
from paceline.torch.model.layout import Layout
from paceline.torch.model.mirror import Mirror


def crash(*_):
    raise Crash


def loaded(first):
    model = pt.convert(Tally())
    model.load_state_dict(Tally(first).state_dict())
    return model


def cold(first, **options):
    return partial(Tally, first), options


def warm(first, **options):
    return partial(loaded, first), options


OTHER_NAME, LOST = "gives start=", r"would be lost.*start=NAME"
TAKEN = "another live worker has rank 0"
# The first launch, what it goes on to do, the second launch, and that one's weights or its error.
LAUNCHES = {
    "the first worker's count": (cold(1), None, cold(2), 1),
    "also for a relaunched rank 0": (cold(1, rank=0), None, cold(2, rank=0), 1),
    "even those of a worker with no rank": (cold(1), None, cold(2, rank=0), 1),
    "and after a step": (cold(1, rank=0), "step", cold(2, rank=0), 1),
    "or an edit": (cold(1, rank=0), "edit", cold(2, rank=0), 1),
    "a rank does not wait for a rank 0 that has left": (cold(1, rank=0), None, cold(2, rank=1), 1),
    "a named relaunch": (cold(1, rank=0), None, cold(2, rank=0, start="a"), OTHER_NAME),
    "a name stands for its weights": (cold(1, start="a"), None, cold(2, rank=0, start="a"), 1),
    "also for loaded ones": (warm(1, start="a"), None, cold(2, rank=0, start="a"), 1),
    "whatever is loaded later": (warm(1, start="a"), None, warm(2, rank=0, start="a"), 1),
    "a named restart goes on": (warm(1, start="a"), "step", warm(2, rank=0, start="a"), 1),
    "a name that comes second": (cold(1), None, cold(2, start="a"), OTHER_NAME),
    "a name that comes after a step": (cold(1), "step", cold(2, rank=0, start="a"), OTHER_NAME),
    "another experiment": (cold(1, start="a"), None, cold(2, rank=0, start="b"), OTHER_NAME),
    "its other ranks": (cold(1, start="a"), None, cold(2, rank=1, start="b"), OTHER_NAME),
    "no name": (cold(1, start="a"), None, cold(2, rank=0), OTHER_NAME),
    "a load that comes second": (cold(1), None, warm(2), LOST),
    "a load that comes after a step": (cold(1), "step", warm(2, rank=0), LOST),
    "a load after an edit": (warm(1), "edit", warm(2, rank=0), LOST),
    "another rank's load": (warm(1), "step", warm(2, rank=1), LOST),
    "the same load again": (warm(1), "step", warm(1, rank=0), 1),
    "no load after one": (warm(1), "step", cold(2, rank=0), 1),
    "a relaunch with another load": (warm(1, rank=0), None, warm(2, rank=0), LOST),
    "a relaunch does not undo a load": (warm(1), None, cold(2, rank=0), 1),
    "a worker with no rank trains on a load": (warm(1), None, cold(2), 1),
}


@pytest.mark.parametrize(("first", "then", "second", "expected"), LAUNCHES.values(), ids=LAUNCHES)
def test_a_second_launch(job, first, then, second, expected):
    with launch(job, first[0](), run="a", **first[1]) as (model, optimizer):
        if then == "edit":
            with optimizer.editing("the first row"):
                model.rows.weight.data[0] = 9
        train(model, optimizer, [[0]], crash_at=None if then == "step" else 0)
    if isinstance(expected, str):
        with (
            pytest.raises(ValueError, match=expected),
            launch(job, second[0](), run="a", **second[1]),
        ):
            pass
        expected = 1
    else:
        with launch(job, second[0](), run="a", **second[1]) as (model, _):
            assert rows_of(model)[1:] + model.mark.tolist() == [expected] * (ROWS + 3)
    assert in_job(job)[1:] + in_job(job, "mark") == [expected] * (ROWS + 3)


def test_workers_that_start_at_once_get_one_whole_model(job):
    def script(first):
        with launch(job, Tally(first)) as (model, _):
            return {*rows_of(model), *model.mark.tolist()}

    seen = in_threads(*(partial(script, first) for first in range(1, 5)))
    assert len(set.union(*seen)) == 1


def test_other_ranks_wait_for_rank_0s_warm_start(job, monkeypatch):
    looks, read_again = [], Layout.read_again
    monkeypatch.setattr(Layout, "read_again", lambda it: (looks.append(it), read_again(it)))

    def script(rank):
        until(lambda: rank or len(looks) > 3)
        with launch(job, loaded(2), rank=rank) as (model, _):
            return rows_of(model)

    assert in_threads(partial(script, 0), partial(script, 1)) == [[2] * ROWS] * 2


def test_a_verdict_before_any_step_was_on_the_weights_that_a_restart_trains(job):
    for first in 1, 2:
        with launch(job, Tally(first), rank=0) as (model, optimizer):
            for _ in optimizer.epochs("baseline", 1, state := {"before": 0.0}):
                state["before"] = rows_of(model)[0]
            train(model, optimizer, items("day"), crash_at=0 if first == 1 else None)
    assert (state["before"], in_job(job)) == (1, [2] * ROWS)


def test_a_start_that_was_cut_off_leaves_none_of_its_values(job, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(Layout, "describing_atoms", crash)
        with pytest.raises(Crash), paceline.connect(job) as worker:
            wrap(worker, Tally(1))
    assert in_job(job) == [1] * ROWS
    with launch(job, Tally(2)):
        assert in_job(job) + in_job(job, "mark") == [2] * (ROWS + 4)


def roll_back_before(patch, owner, method, checkpoint, job):
    def rolling_back(*arguments, **options):
        patch.setattr(owner, method, original)
        paceline.restore(checkpoint, job, replace=True)
        return original(*arguments, **options)

    original = getattr(owner, method)
    patch.setattr(owner, method, rolling_back)


def old_model():
    return nn.ModuleDict({"old": nn.Linear(1, 1)})


def new_model(first):
    return nn.ModuleDict({"old": nn.Linear(1, 1), "new": Tally(first)})


def new_values(model):
    return {*model["new"].mark.tolist(), *model["new"].rows(torch.arange(ROWS)).ravel().tolist()}


# Between the first worker and the last: where each one fails, and whether the tables come by then.
BETWEEN = {
    "nobody": [],
    "an heir fails": [(Declarer, "_declare", False)],
    "an heir fails once they have come": [(Layout, "atoms_of", True)],
    "an heir without them succeeds": [None],
}


@pytest.mark.parametrize("grows", [False, True])
@pytest.mark.parametrize(
    ("its_rate", "releases", "between"),
    [(0.25, False, "nobody"), (1.0, True, "nobody"), *((1.0, False, it) for it in BETWEEN)],
)
def test_tables_that_a_dead_worker_declares_late_keep_none_of_its_values(
    job, monkeypatch, its_rate, releases, between, grows
):
    if grows:
        with launch(job, old_model()):
            pass
    declare, late = Declarer._declare, []

    def get_stuck(self, worker, *rest):
        late.append(lambda: declare(self, courier, *rest))
        raise Crash

    def be_overtaken(*arguments):
        while late:
            late.pop()()
        declare(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(Declarer, "_declare", get_stuck)
        if not releases:
            patch.setattr(Claim, "release", lambda _: None)
        with pytest.raises(Crash), paceline.connect(job) as worker:
            wrap(worker, new_model(7), its_rate, strict=False)
    with paceline.connect(job) as courier:
        for failure in BETWEEN[between]:
            if failure is None:
                with launch(job, old_model()):
                    continue
            with monkeypatch.context() as patch:
                if failure[2]:
                    patch.setattr(Declarer, "_declare", be_overtaken)
                patch.setattr(*failure[:2], crash)
                with pytest.raises(Crash), paceline.connect(job) as worker:
                    wrap(worker, new_model(3), strict=False)
        monkeypatch.setattr(Declarer, "_declare", be_overtaken)
        with launch(job, new_model(1), strict=False) as (model, _):
            assert not late
            assert new_values(model) == {1}


@pytest.mark.parametrize("loads", [False, True])
def test_a_growth_that_was_cut_off_leaves_none_of_its_values(job, monkeypatch, loads):
    def made(first):
        model = pt.convert(new_model(first))
        if loads:
            model["new"].load_state_dict(Tally(first).state_dict())
        return model

    with launch(job, old_model()):
        pass
    with monkeypatch.context() as patch:
        patch.setattr(Layout, "growing_atoms", crash)
        with pytest.raises(Crash), paceline.connect(job) as worker:
            wrap(worker, made(7), strict=False)
    with launch(job, made(1), strict=False) as (model, _):
        assert new_values(model) == {1}


@pytest.mark.parametrize("between", [None, old_model])
def test_a_dropped_table_is_trained_only_once_a_start_has_finished_it(job, monkeypatch, between):
    with launch(job, new_model(1)) as (_, running):
        paceline.drop_table("new.mark", job)
        paceline.drop_table("new.rows.weight", job)
        with monkeypatch.context() as patch:
            patch.setattr(Layout, "growing_atoms", crash)
            with pytest.raises(Crash), paceline.connect(job) as worker:
                wrap(worker, new_model(7))
        running.worker.tables()
        with pytest.raises(ValueError, match="table was dropped"):
            running.refresh()
    if between:
        with launch(job, between(), strict=False):
            pass
    with launch(job, new_model(2), strict=not between) as (model, _):
        assert new_values(model) == {2}
    grown = new_model(3)
    grown["newer"] = nn.Linear(1, 1)
    with launch(job, grown, strict=False) as (model, _):
        assert new_values(model) == {2}


def test_a_rollback_within_the_start_is_named(worker, tmp_path, monkeypatch):
    paceline.checkpoint(tmp_path / "empty", worker.job)
    with monkeypatch.context() as patch:
        roll_back_before(patch, Declarer, "declare", tmp_path / "empty", worker.job)
        with pytest.raises(paceline.RolledBack):
            wrap(worker, Tally(1))
    train(*wrap(worker, Tally(5)), items("day"))
    assert in_job(worker.job) == [6] * ROWS


@pytest.mark.parametrize(("owner", "method"), [(Declarer, "declare"), (Kept, "read")])
def test_a_rank_that_a_rollback_ends_leaves_no_weights(job, tmp_path, monkeypatch, owner, method):
    paceline.checkpoint(tmp_path / "empty", job)
    with launch(job, Tally(1), rank=0):
        pass
    with monkeypatch.context() as patch:
        roll_back_before(patch, owner, method, tmp_path / "empty", job)
        with pytest.raises(paceline.RolledBack), launch(job, Tally(5), rank=1):
            pass
    with launch(job, Tally(1), rank=0):
        assert in_job(job) == [1] * ROWS
        assert in_job(job, "mark") == [1] * 4


@pytest.mark.parametrize(
    ("owner", "method"),
    [
        (Mirror, "__init__"),
        (Mirror, "blaming_rollback"),
        (Schedule, "_before_run"),
        (Mirror, "begin"),
        (paceline.Step, "read"),
    ],
)
def test_a_rollback_past_the_start_is_named_wherever_it_lands(
    worker, tmp_path, monkeypatch, owner, method
):
    def script():
        inner = torch.optim.SGD((model := pt.convert(Tally())).parameters(), 1)
        scheduler = torch.optim.lr_scheduler.ExponentialLR(inner, 0.5)
        optimizer = pt.Optimizer(inner, model, worker, run="january", scheduler=scheduler)
        for batch in optimizer.steps(items("day")):
            model(batch)

    paceline.checkpoint(tmp_path / "empty", worker.job)
    roll_back_before(monkeypatch, owner, method, tmp_path / "empty", worker.job)
    with pytest.raises(paceline.RolledBack):
        script()
    with suppress(paceline.RolledBack):
        worker.close()


@pytest.mark.parametrize(
    ("owner", "method"), [(Layout, "describing_atoms"), (Converted, "every_row")]
)
def test_nobody_waits_for_a_load_that_a_rollback_has_cut_short(
    job, tmp_path, monkeypatch, owner, method
):
    def save_amid_the_load(*given):
        paceline.checkpoint(tmp_path / "half", job)
        yield from own_rows(*given)

    own_rows = Declarer._own_rows
    monkeypatch.setattr(Declarer, "_own_rows", save_amid_the_load)
    roll_back_before(monkeypatch, owner, method, tmp_path / "half", job)
    with pytest.raises(paceline.RolledBack), launch(job, Tally(1)):
        pass


def test_a_large_table_goes_in_pieces_also_over_a_start_that_was_cut_off(job, monkeypatch):
    sizes, assign = [], paceline._conditions._assign_if

    def measured(worker, updates, *rest):
        sizes.extend(len(it[0]) for it in updates.values() if isinstance(it, tuple))
        return assign(worker, updates, *rest)

    monkeypatch.setattr(paceline._conditions, "_assign_if", measured)
    monkeypatch.setattr("paceline.torch.tables.listed._PIECE_FLOATS", 1000)
    ids = torch.arange(3000)
    for first in (1, 2):
        model = nn.Sequential(nn.Embedding(10**10, 1, device="meta"))
        pieces = ((it, torch.full((1000, 1), float(first))) for it in ids.split(1000))
        pt.convert(model, init=paceline.Constant(0), values={"0": pieces})
        with monkeypatch.context() as patch:
            if first == 1:
                patch.setattr(Layout, "describing_atoms", crash)
            with suppress(Crash), paceline.connect(job) as worker:
                wrap(worker, model, rank=0)
        assert set(paceline.observe(job).read({"0.weight": ids})["0.weight"].ravel()) == {first}
    assert max(sizes) <= 1000


def test_a_relaunch_keeps_what_was_assigned_since(job):
    with launch(job, Tally(1), rank=0) as (_, optimizer):
        optimizer.worker.assign({"rows.weight": ([0], [[9.0]])})
    with launch(job, Tally(2), rank=0):
        assert in_job(job)[:2] == [9, 1]


def test_workers_with_no_rank_may_each_probe_their_batch_norm_first(job):
    models = [pt.convert(nn.BatchNorm1d(1)) for _ in range(2)]
    for at, model in enumerate(models):
        model(torch.tensor([[0.0], [20.0 * (1 + at)]]))
        with launch(job, model):
            assert model.running_mean.item() == 1


def test_tables_that_were_declared_by_hand_keep_their_values(job):
    with paceline.connect(job) as worker:
        worker.dense(
            "mark", 4, values=[7] * 4, optimizer=paceline.SGD(1), age_aware=False, shape=[4]
        )
    with pytest.raises(ValueError, match=LOST), launch(job, loaded(1), rank=0):
        pass
    for _ in range(2):
        with launch(job, Tally(1), rank=0):
            assert in_job(job, "mark") == [7] * 4


def test_a_worker_that_is_late_with_a_grown_vocabulary_adds_no_rows(job, monkeypatch):
    with launch(job, Tally(rows=2), "first") as made:
        train(*made, [[0]])
    has_read, has_trained, read_again = threading.Event(), threading.Event(), Layout.read_again

    def slow_once(layout):
        read_again(layout)
        if not has_read.is_set():
            has_read.set()
            assert has_trained.wait(120)

    def late():
        with launch(job, Tally(5), strict=False):
            pass

    def early():
        assert has_read.wait(120)
        with launch(job, Tally(1), strict=False) as (model, optimizer):
            for batch in optimizer.steps([[2]], resumes_itself=True):
                optimizer.backward(model(batch), 1)
                optimizer.step()
        has_trained.set()

    paceline.set_mode("async", job)
    monkeypatch.setattr(Layout, "read_again", slow_once)
    in_threads(late, early)
    assert in_job(job)[:4] == [1, 0, 2, 1]


def test_a_grown_model_brings_its_new_rows_and_may_restart_but_loses_no_load(job):
    with launch(job, Tally(rows=2)) as made:
        train(*made, [[0]])
    with pytest.raises(ValueError, match=LOST), launch(job, loaded(5), strict=False, rank=0):
        pass
    for rank in (0, 0, 1):
        with launch(job, Tally(5), strict=False, rank=rank) as (model, _):
            assert rows_of(model)[:3] == [1, 0, 5]


@pytest.mark.parametrize("make", [Tally, loaded])
def test_a_load_into_a_new_layer_alone_is_taken_and_may_restart(job, make):
    with launch(job, make(1)) as made:
        train(*made, [[0]])
    for rank in (0, 0, 1):
        model = make(1)
        model.head = nn.Linear(1, 1, bias=False)
        pt.convert(model).head.load_state_dict({"weight": torch.tensor([[7.0]])})
        with launch(job, model, strict=False, rank=rank):
            assert in_job(job, "head.weight") == [7]


def test_a_second_optimizer_may_follow_a_load_in_an_edit_but_not_one_that_is_lost(worker):
    wrap = partial(state_support.wrap, run="a")
    model, optimizer = wrap(worker, loaded(1))
    train(model, optimizer, [[0]])
    with optimizer.editing("the best"):
        model.load_state_dict(Tally(4).state_dict())
    model, optimizer = wrap(worker, model)
    assert rows_of(model) == [4] * ROWS
    model.load_state_dict(Tally(5).state_dict())
    with pytest.raises(ValueError, match="editing"):
        wrap(worker, model)
    optimizer.refresh()
    assert rows_of(wrap(worker, model)[0]) == [4] * ROWS


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_second_live_worker_with_one_rank_is_refused(job, is_paused):
    with launch(job, Tally(1), rank=0) as (model, optimizer):
        with optimizer.paused() if is_paused else torch.enable_grad():
            for _ in range(2):
                with paceline.connect(job) as second, pytest.raises(ValueError, match=TAKEN):
                    wrap(second, Tally(2), rank=0)
        train(model, optimizer, items("day"))
    assert in_job(job) == [2] * ROWS


def test_a_worker_takes_the_rank_of_one_with_its_name(job):
    wrap(first := paceline.connect(job, "w"), Tally(1), rank=0)
    with launch(job, Tally(2), "w", rank=0):
        assert in_job(job) == [1] * ROWS
    with pytest.raises(paceline.Replaced):
        first.begin()


def hold_rank_0(job, pipe):
    with launch(job, nn.Linear(1, 1), rank=0) as (_, optimizer):
        pipe.send("started")
        pipe.recv()
        try:
            list(optimizer.steps([]))
            pipe.send("went on")
        except ValueError as error:
            pipe.send(str(error))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_worker_takes_the_rank_of_one_that_turns_out_to_be_dead(fault):
    import torch._dynamo  # noqa: F401  Or the child would take seconds to import it.

    fork = multiprocessing.get_context("fork")
    pipe, its_end = fork.Pipe()
    with paceline.local_cluster(1, replicas=1, spares=0, mode="async", idle_timeout=2) as job:
        (first := fork.Process(target=hold_rank_0, args=(job, its_end))).start()
        try:
            pipe.recv()
            os.kill(first.pid, fault)
            with launch(job, nn.Linear(1, 1), rank=0):
                if fault == signal.SIGSTOP:
                    os.kill(first.pid, signal.SIGCONT)
                    pipe.send("go on")
                    assert TAKEN in pipe.recv()
        finally:
            first.kill()
            first.join()


def test_the_rank_is_the_environments_by_default(job, monkeypatch):
    monkeypatch.setenv("RANK", "0")
    monkeypatch.setenv("WORLD_SIZE", "1")
    with launch(job), paceline.connect(job) as second, pytest.raises(ValueError, match=TAKEN):
        wrap(second)


def test_a_warm_start_in_an_edit_counts_once_through_a_crash_before_the_first_step(job):
    for first, crash_at in (8, 0), (4, None):
        with launch(job, Tally(first), rank=0, run="a") as (model, optimizer):
            with optimizer.editing("shrink"):
                halve(model)
            train(model, optimizer, items("day"), crash_at)
    assert in_job(job) == [5] * ROWS
