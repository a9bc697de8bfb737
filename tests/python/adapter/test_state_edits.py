"""A named edit counts once and covers all steps before it, or is refused with nothing written."""

import contextlib
import copy
import threading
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
    roll_back,
    rows_of,
    share_of,
    train,
    until_awaited,
    write_log,
)
from torch import nn

import paceline
import paceline.torch as pt
from paceline import _records as records

# An edit outside epochs needs a run.
launch, on_ranks, wrap = (
    partial(it, run="day")
    for it in (state_support.launch, state_support.on_ranks, state_support.wrap)
)


def edit(model, optimizer, name, *, then=lambda: None):
    with optimizer.editing(name):
        halve(model)
        then()


def batches_of(source, name, rank):
    return items(name) if source == "pass" else share_of(rank)


@pytest.mark.parametrize("source", ["pass", "own"])
@pytest.mark.parametrize("mode", ["lockstep", "async"])
def test_an_edit_on_every_rank_counts_once_and_covers_all_steps(job, mode, source):
    paceline.set_mode(mode, job)

    def script(model, optimizer, rank):
        seen = []
        for day in range(2):
            if rank and (mode, source) == ("async", "own"):
                until_awaited(job, "w1" if day else "2 workers")
            train(model, optimizer, batches_of(source, f"day {day}", rank))
            for turn in range(2):
                with optimizer.editing(f"decay {turn} of day {day}") as is_in_weights:
                    seen.append(None if is_in_weights else set(rows_of(model)))
                    halve(model)
        return seen, rows_of(model)

    (first, rows), (second, others_rows) = on_ranks(job, script, workers=2)
    assert [a or b for a, b in zip(first, second, strict=True)] == [{1}, {0.5}, {1.25}, {0.625}]
    assert rows == others_rows == in_job(job) == [0.3125] * ROWS


def test_a_late_ranks_block_in_a_verdict_begins_from_the_weights_at_its_loops_end(job):
    """As Lookahead needs, whose slow weights are each rank's own."""

    def script(model, optimizer, rank):
        slow = torch.zeros(ROWS, 1)
        for day in optimizer.epochs("run", 3):
            together.wait(120)
            train(model, optimizer, items(f"day {day}"))
            if rank == day % 2:
                until_awaited(job, f"w{rank}")
            with optimizer.editing("lookahead") as is_in_weights, torch.no_grad():
                assert not is_in_weights
                model.rows.weight.copy_(slow.lerp_(model.rows.weight, 0.5))
        return slow.flatten().tolist()

    together = threading.Barrier(2)
    assert on_ranks(job, script) == [[1.5] * ROWS] * 2
    assert in_job(job) == [1.5] * ROWS


def test_pruning_on_every_rank_counts_once(job):
    def script(model, optimizer, rank):
        train(model, optimizer, items("day"))
        with optimizer.editing("prune"):
            model.rows.weight.data[rows_of(model).index(1)] = 0

    on_ranks(job, script, 3)
    assert in_job(job) == [0] + [1] * (ROWS - 1)


PLACES = ["before the first edit", "in it", "in day 1", "before the second", "after it", "in day 2"]


@pytest.mark.parametrize("name", [None, "w"])
def test_restarts_repeat_no_edit_and_lose_none(job, name):
    def crash_if(is_due):
        if is_due:
            raise Crash

    told = []
    for place in [*PLACES, None, None]:
        with launch(job, Tally(8), name, rank=0) as (model, optimizer):
            crash_if(place == PLACES[0])
            with optimizer.editing("first") as is_in_weights:
                told.append(is_in_weights)
                halve(model)
                crash_if(place == PLACES[1])
            train(model, optimizer, items("day 1"), 2 if place == PLACES[2] else None)
            crash_if(place == PLACES[3])
            with optimizer.editing("second"):
                halve(model)
            crash_if(place == PLACES[4])
            train(model, optimizer, items("day 2"), 2 if place == PLACES[5] else None)
            assert rows_of(model) == in_job(job) == [3.5] * ROWS
    assert told == [False, False] + [True] * 5


@pytest.mark.parametrize("source", ["pass", "own", "files"])
def test_each_days_run_makes_its_own_edits(job, tmp_path, source):
    (folder := tmp_path / "logs").mkdir()
    for day in range(3):
        write_log(folder / f"{day}.txt", f"{day}\n" * 4)
        data = {"pass": items(f"day {day}"), "own": [[0]] * 3}.get(source)
        with launch(job, Tally(64), "w", run=f"day {day}") as (model, optimizer):
            with optimizer.editing("before"):
                model.mark.data.mul_(0.5)
            for _ in optimizer.steps(data or paceline.FilePass("logs", folder, batch=1)):
                model([0]).backward()
                optimizer.step()
            with optimizer.editing("after"):
                model.mark.data.mul_(0.5)
    assert in_job(job, "mark") == [1] * 4


def test_an_edit_outside_epochs_needs_a_run_unless_there_is_no_second_launch(job):
    with launch(job, Tally(4), run="") as made, pytest.raises(ValueError, match="run=NAME"):
        edit(*made, "decay")
    with launch(job, Tally(4), run="", resume=False) as made:
        edit(*made, "decay")
    with pytest.raises(ValueError, match="only one"), launch(job, Tally(4), run="", resume=False):
        pass
    assert in_job(job) == [2] * ROWS


def test_an_edit_that_changed_nothing_is_not_made_after_a_restart(job):
    for _ in range(2):
        with launch(job) as (model, optimizer):
            with optimizer.editing("decay"):
                halve(model)
            train(model, optimizer, items("day"))
    assert in_job(job) == [1] * ROWS


@pytest.mark.parametrize("source", ["pass", "own", "none"])
@pytest.mark.parametrize("when", ["before the block", "in it"])
def test_an_edit_is_refused_once_others_have_begun_the_next_loop(job, source, when):
    may_begin, has_begun, is_refused = (threading.Event() for _ in range(3))

    def script(model, optimizer, rank):
        if source != "none":
            train(model, optimizer, batches_of(source, "day 1", rank))
        if rank:
            assert may_begin.wait(120)
            for batch in optimizer.steps(items("day 2")):
                loss = model(batch)
                has_begun.set()
                assert is_refused.wait(120)
                loss.backward()
                optimizer.step()
            return

        def let_begin():
            may_begin.set()
            assert has_begun.wait(120)

        if when == "before the block":
            let_begin()
        with pytest.raises(ValueError, match=r"gone on without it. Run it on every worker"):
            edit(model, optimizer, "mine", then=let_begin)
        is_refused.set()

    with launch(job, Tally(4), run="first") as (_, optimizer), optimizer.editing("keep the start"):
        pass
    on_ranks(job, script, workers=2)
    assert in_job(job) == [5 + (source != "none")] * ROWS


def test_an_edit_erases_no_step_that_is_saved_during_its_block(job):
    def step_elsewhere():
        with paceline.connect(job) as other:
            other.begin().push({"rows.weight": ([0], [[-1.0]])}).wait()

    paceline.set_mode("async", job)
    with launch(job, Tally(4)) as (model, optimizer):
        with pytest.raises(ValueError, match="changed the weights"):
            edit(model, optimizer, "decay", then=step_elsewhere)
        assert rows_of(model) == in_job(job) == [5] + [4] * (ROWS - 1)


def test_edits_under_other_names_never_undo_each_other(job):
    both_in, first_done = threading.Barrier(2), threading.Event()

    def script(model, optimizer, rank):
        refusal = pytest.raises(ValueError, match="under one name")
        with refusal if rank else contextlib.nullcontext(), optimizer.editing(f"of rank {rank}"):
            model.rows.weight.data[0] += 1 + rank
            both_in.wait(120)
            assert not rank or first_done.wait(120)
        first_done.set()

    on_ranks(job, script)
    assert in_job(job)[:2] == [1, 0]


@pytest.mark.parametrize("in_epochs", [False, True])
@pytest.mark.parametrize("assigned", ["before it", "in it", "elsewhere"])
def test_an_edit_undoes_no_assignment(job, assigned, in_epochs):
    def assign_if(is_due, table="mark", size=4):
        if is_due:
            with paceline.connect(job) as other:
                other.assign({table: [8] * size})

    def script():
        for _ in optimizer.epochs("run", 1) if in_epochs else [0]:
            train(model, optimizer, items("day"))
            assign_if(assigned == "before it")
            with optimizer.editing("decay"):
                model.mark.data[0] *= 0.5
                assign_if(assigned == "in it")
                assign_if(assigned == "elsewhere", "steps", 1)

    refusal = pytest.raises(paceline.InvalidArgument, match="changed the weights")
    with launch(job, Tally(4)) as (model, optimizer):
        with refusal if assigned == "in it" else contextlib.nullcontext():
            script()
        optimizer.refresh()
    marks = {"before it": [4, 8, 8, 8], "in it": [8] * 4, "elsewhere": [2, 4, 4, 4]}
    assert in_job(job, "mark") == marks[assigned]


def test_a_verdicts_edit_erases_no_step_of_a_worker_outside_the_epochs(job):
    paceline.set_mode("async", job)
    with launch(job, Tally(4)) as (model, optimizer), paceline.connect(job) as other:
        next(epochs := optimizer.epochs("run", 1))
        edit(model, optimizer, "decay")
        other.begin().push({"rows.weight": ([0], [[-1.0]])}).wait()
        with pytest.raises(ValueError, match="nothing of the verdict"):
            next(epochs)
        optimizer.refresh()
    assert in_job(job) == [5] + [4] * (ROWS - 1)


@pytest.mark.parametrize("in_epochs", [False, True])
def test_rank_0_may_edit_while_the_others_wait_at_a_barrier_of_the_scripts(job, in_epochs):
    def script(model, optimizer, rank):
        optimizer.worker.barrier("mine", 0)
        for day in optimizer.epochs("run", 2) if in_epochs else range(2):
            train(model, optimizer, items(f"day {day}"))
            if rank == 0:
                with optimizer.editing(f"decay {day}"):
                    halve(model)
            optimizer.worker.barrier("mine", day + 1)
        return optimizer.refresh() or rows_of(model)

    assert on_ranks(job, script) == [[0.75] * ROWS] * 2


def test_a_backup_from_before_anothers_edit_never_reaches_the_job(job):
    is_edited = threading.Event()

    def script(model, optimizer, rank):
        train(model, optimizer, items("day 1"))
        if rank == 0:
            with optimizer.editing("decay"):
                halve(model)
            is_edited.set()
        assert is_edited.wait(120)
        backup = copy.deepcopy(model.state_dict())
        model.load_state_dict(Tally(9).state_dict())
        assert model([0]).item() == -9
        model.load_state_dict(backup)
        train(model, optimizer, items("day 2"))

    on_ranks(job, script, resume=False)
    assert in_job(job) == [1.5] * ROWS


@pytest.mark.parametrize("first_fails", [False, True])
def test_one_worker_uploads_a_large_edit(job, monkeypatch, first_fails):
    uploads, assign = [], records.assign_if

    def counted(worker, atoms, *rest):
        if any(table == "weight" for table, _ in atoms):
            uploads.append(worker.name)
            if first_fails and len(uploads) == 1:
                raise Crash
        return assign(worker, atoms, *rest)

    def script(model, optimizer):
        with contextlib.suppress(Crash), optimizer.worker, optimizer.editing("fill"):
            model.weight.data.fill_(3)
            together.wait(120)

    together = threading.Barrier(3)
    made = [wrap(paceline.connect(job), nn.Linear(600, 600)) for _ in range(3)]
    monkeypatch.setattr(records, "assign_if", counted)
    in_threads(*(partial(script, *it) for it in made))
    assert (len(uploads), set(in_job(job, "weight"))) == (1 + first_fails, {3})


def test_a_block_that_fails_writes_nothing_and_may_come_again(worker):
    model, optimizer = wrap(worker, Tally(4))
    with pytest.raises(ZeroDivisionError):
        edit(model, optimizer, "decay", then=lambda: 1 / 0)
    with optimizer.paused():
        assert rows_of(model) == in_job(worker.job) == [4] * ROWS
    with optimizer.editing("decay"):
        halve(model)
    assert rows_of(model) == in_job(worker.job) == [2] * ROWS


def in_block(action):
    def misuse(model, optimizer):
        with optimizer.editing("outer"):
            halve(model)
            action(model, optimizer)

    return misuse


def twice(model, optimizer):
    for factor in (1, 0.5):
        with optimizer.editing("decay"):
            model.rows.weight.data.mul_(factor)


def after_own_change(model, optimizer):
    halve(model)
    with optimizer.editing("late"):
        pass


def amid_average(model, optimizer):
    with optimizer.paused(averaged=True), optimizer.editing("average"):
        halve(model)


def amid_loop(model, optimizer):
    for _ in optimizer.steps([[0]]):
        edit(model, optimizer, "clamp")


MISUSES = {
    "no name": (lambda _, it: it.editing(), r"editing\(name\)"),
    "repeatable": (
        lambda _, it: it.editing("a", repeatable=True),
        r"repeatable=.*clamp= or max_norm=",
    ),
    "no text": (lambda *made: edit(*made, 7), "an edit's name"),
    "one name twice": (twice, "its own name"),
    "a change before it": (after_own_change, r"refresh\(\)"),
    "the average": (amid_average, "average"),
    "nested": (in_block(lambda *made: edit(*made, "inner")), "nested"),
    "a loop around it": (amid_loop, "between loops"),
    "a loop in it": (in_block(lambda *made: train(*made, [[0]])), r"end the block of editing"),
    "an export in it": (in_block(lambda _, it: paceline.export("x", it.worker.job)), "editing"),
    "a new tensor": (
        in_block(lambda it, _: it.register_buffer("new", torch.ones(1))),
        "added, removed or replaced",
    ),
}


@pytest.mark.parametrize(("misuse", "message"), MISUSES.values(), ids=MISUSES)
def test_a_misused_edit_is_refused(worker, misuse, message):
    model, optimizer = wrap(worker, Tally(4), average=0.5)
    with pytest.raises(ValueError, match=message):
        misuse(model, optimizer)
    model._buffers.clear()
    optimizer.refresh()
    assert rows_of(model) == in_job(worker.job) == [4] * ROWS


def with_buffer(first=4):
    (model := Tally(first)).register_buffer("temperature", torch.ones(1))
    return model


CHANGES = {
    "a load": lambda it: it.load_state_dict(with_buffer(9).state_dict()),
    "rows": halve,
    "a parameter": lambda it: it.steps.data.add_(1),
    "a frozen one": lambda it: it.mark.data.add_(1),
    "a buffer": lambda it: it.temperature.mul_(0.5),
}
USES = {
    "step": lambda model, optimizer, _: train(model, optimizer, [[0]]),
    "export": lambda _, optimizer, path: paceline.export(path, optimizer.worker.job),
    "checkpoint": lambda _, optimizer, path: paceline.checkpoint(path, optimizer.worker.job),
    "close": lambda _, optimizer, __: optimizer.worker.close(),
}


@pytest.mark.parametrize("has_trained", [False, True])
def test_any_other_change_is_refused_until_it_is_dropped(worker, tmp_path, has_trained):
    model, optimizer = wrap(worker, with_buffer())
    train(model, optimizer, [[0]] * has_trained)
    before = copy.deepcopy(model.state_dict())
    for use in USES.values():
        for change in CHANGES.values():
            change(model)
            with pytest.raises(ValueError, match=r"editing\(name\).*refresh\(\)"):
                use(model, optimizer, tmp_path / "saved")
            optimizer.refresh()
            torch.testing.assert_close(model.state_dict(), before)
    assert not (tmp_path / "saved").exists()


def test_a_write_to_a_slice_from_before_a_loop_is_refused_until_it_is_dropped(worker, tmp_path):
    model, optimizer = wrap(worker)
    kept = model.rows.weight.data[:2]
    train(model, optimizer, [[0]])
    for use in USES.values():
        kept += 1
        with pytest.raises(ValueError, match=r"written to a copy of rows\.weight"):
            use(model, optimizer, tmp_path / "saved")
        optimizer.refresh()
    kept.zero_()
    del kept
    with pytest.raises(ValueError, match="written to a copy"):
        worker.close()
    optimizer.refresh()


def test_an_edit_of_buffers_reaches_every_rank_before_its_next_step(job):
    def script(model, optimizer):
        with optimizer.worker:
            seen = []
            for day in range(2):
                for batch in optimizer.steps([[0]]):
                    optimizer.backward(model(batch), 1)
                    seen.append(model.temperature.item())
                    optimizer.step()
                with optimizer.editing(f"anneal {day}"):
                    model.temperature.mul_(0.5)
            return seen

    made = [wrap(paceline.connect(job), with_buffer(), rank=it, workers=2) for it in range(2)]
    assert in_threads(*(partial(script, *it) for it in made)) == [[1, 0.5]] * 2


def test_every_rank_may_copy_a_part_into_a_target_between_its_loops(job):
    def script(model, optimizer):
        seen = []
        with optimizer.worker:
            for turn in range(2):
                with optimizer.editing(f"copy {turn}"):
                    model.target.load_state_dict(model.online.state_dict())
                for _ in optimizer.steps(range(2)):
                    optimizer.backward(model.online([0]), 1)
                    seen.append(model.target([0]).item())
                    optimizer.step()
        return seen

    def make(rank):
        model = nn.ModuleDict({"online": Tally(), "target": Tally(5).requires_grad_(False)})
        return wrap(paceline.connect(job), model, rank=rank, workers=2)

    assert in_threads(partial(script, *make(0)), partial(script, *make(1))) == [[0, 0, -8, -8]] * 2


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_in_a_loop_is_refused_and_its_batch_comes_again(job, change):
    with launch(job, with_buffer()) as (model, optimizer):

        def script():
            for batch in optimizer.steps(items("day")):
                CHANGES[change](model)
                model(batch).backward()
                optimizer.step()

        with pytest.raises((ValueError, RuntimeError), match=r"editing|only be looked up"):
            script()
        optimizer.refresh()
        train(model, optimizer, items("day"))
    assert (in_job(job), in_job(job, "mark")) == ([5] * ROWS, [4] * 4)


def test_a_collection_may_be_swapped_for_validation_and_put_back(worker):
    model = pt.EmbeddingCollection({"seen": 1}, init=paceline.Constant(0))
    _, optimizer = wrap(worker, model)
    states = []
    for _ in range(3):
        for ids in optimizer.steps([torch.arange(1 + len(states))]):
            (-model({"seen": ids})["seen"].sum()).backward()
            optimizer.step()
        with optimizer.paused():
            states.append(copy.deepcopy(model.state_dict()))
            model.load_state_dict(states[0])
            assert model({"seen": torch.arange(2)})["seen"].flatten().tolist() == [1, 0]
            model.load_state_dict(states[-1])
    assert model({"seen": torch.arange(3)})["seen"].flatten().tolist() == [3, 2, 1]


def test_a_collection_is_edited_by_a_load(worker):
    model = pt.EmbeddingCollection({"seen": 1, "clicked": 1}, init=paceline.Constant(0))
    _, optimizer = wrap(worker, model)
    for ids in optimizer.steps([torch.arange(3)]):
        (-model({"seen": ids})["seen"].sum()).backward()
        optimizer.step()
    with optimizer.editing("copy"):
        state = model.state_dict()
        state["clicked.keys"], state["clicked.values"] = state["seen.keys"], state["seen.values"]
        state["seen.keys"] = state["seen.keys"] + 100
        model.load_state_dict(state)
    found = paceline.observe(worker.job).read({"clicked": [2, 102], "seen": [2, 102]})
    assert (found["clicked"].ravel().tolist(), found["seen"].ravel().tolist()) == ([1, 0], [0, 1])


def go_on(model, optimizer):
    train(model, optimizer, items("later"))


@pytest.mark.parametrize("last", ["pass", "own batches", "left loop", "edit"])
def test_a_rollback_past_what_the_script_has_finished_raises(job, tmp_path, last):
    with launch(job, Tally(4)) as (model, optimizer):
        paceline.checkpoint(tmp_path / "saved", job)
        if last == "edit":
            with optimizer.editing("decay"):
                halve(model)
        elif last == "left loop":
            with contextlib.suppress(Crash):
                train(model, optimizer, share_of(0), crash_at=2)
        else:
            train(model, optimizer, items("day") if last == "pass" else share_of(0))
        roll_back(job, tmp_path / "saved", optimizer.worker)
        for next_thing in (
            go_on,
            partial(edit, name="later"),
            lambda _, it: next(it.epochs("run", 1)),
        ):
            with pytest.raises(paceline.RolledBack, match="Start the script again"):
                next_thing(model, optimizer)
    assert in_job(job) == [4] * ROWS


def test_close_says_that_a_rollback_has_undone_the_last_loop(job, tmp_path):
    model, optimizer = wrap(worker := paceline.connect(job))
    paceline.checkpoint(tmp_path / "saved", job)
    train(model, optimizer, share_of(0))
    roll_back(job, tmp_path / "saved", worker)
    with pytest.raises(paceline.RolledBack):
        worker.close()


@pytest.mark.parametrize("source", ["pass", "own"])
@pytest.mark.parametrize("is_past_day_1", [False, True])
def test_a_loop_follows_a_rollback_only_within_itself(job, tmp_path, source, is_past_day_1):
    with launch(job) as (model, optimizer):
        paceline.checkpoint(tmp_path / "True", job)
        train(model, optimizer, items("day 1") if source == "pass" else share_of(0, 1))
        paceline.checkpoint(tmp_path / "False", job)
        with pytest.raises(paceline.RolledBack) if is_past_day_1 else contextlib.nullcontext():
            for batch in optimizer.steps(items("day 2")):
                model(batch).backward()
                optimizer.step()
                if 5 in batch and not optimizer.worker.rolled_back_at:
                    roll_back(job, tmp_path / str(is_past_day_1), optimizer.worker)
    assert in_job(job) == [0 if is_past_day_1 else 2] * ROWS


def test_an_edit_brings_back_nothing_that_a_rollback_has_undone(job, tmp_path):
    with launch(job, Tally(4)) as (model, optimizer):
        paceline.checkpoint(tmp_path / "saved", job)
        edit(model, optimizer, "an earlier one")
        train(model, optimizer, items("day"))
        restore = partial(paceline.restore, tmp_path / "saved", job, replace=True)
        with pytest.raises(paceline.RolledBack):
            edit(model, optimizer, "decay", then=restore)
    assert in_job(job) == [4] * ROWS
