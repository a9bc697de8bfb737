"""A script decides only by what a restart would see too: it reads the model in a verdict."""

import copy
from contextlib import nullcontext, suppress

import pytest
import torch
from state_support import ROWS, Crash, Tally, in_job, items, launch, on_ranks, rows_of, train, wrap

import paceline

READ = r"has read the model and now trains on.*optimizer\.epochs\(.*paused\(\).*resume=False"


def with_buffer():
    (model := Tally()).register_buffer("seen", torch.zeros(1))
    return model


READS = {
    "a call": lambda it: it([0]),
    "a lookup": lambda it: it.rows(torch.tensor([0])),
    "a table": rows_of,
    "a parameter": lambda it: it.steps.item(),
    "a frozen one": lambda it: it.mark.sum(),
    "a buffer": lambda it: it.seen.item(),
    "state_dict": lambda it: it.state_dict(),
    "a copy": copy.deepcopy,
}


def edit(model, optimizer):
    with optimizer.editing("mark"):
        model.mark.data.add_(1)


def finish_epochs(model, optimizer, breaks=False):
    for _ in optimizer.epochs("first", 1):
        train(model, optimizer, items("first"))
        rows_of(model)
        if breaks:
            optimizer.stop_job()
            break


def leave_pass(model, optimizer):
    with suppress(Crash):
        train(model, optimizer, items("next"), crash_at=0)


BEFORE = {
    "nothing": lambda *_: None,
    "a pass": lambda *made: train(*made, items("first")),
    "a source that resumes itself": lambda *made: train(*made, [[0]], resumes_itself=True),
    "a left pass": leave_pass,
    "an edit": edit,
    "epochs": finish_epochs,
    "left epochs": lambda *made: finish_epochs(*made, breaks=True),
}


@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_each_use_of_the_weights_is_a_read(worker, read):
    model = paceline.torch.convert(with_buffer())
    inner = torch.optim.SGD([model.rows.weight, model.steps], 1)
    optimizer = paceline.torch.Optimizer(inner, model, worker)
    read(model)
    with pytest.raises(ValueError, match=READ):
        train(model, optimizer, items("day"))
    assert in_job(worker.job) == [0] * ROWS


@pytest.mark.parametrize("before", BEFORE.values(), ids=BEFORE)
@pytest.mark.parametrize("how", ["paused", "read", "refreshed and read"])
def test_training_after_a_read_is_refused_unless_it_was_paused(worker, before, how):
    model, optimizer = wrap(worker, run="day")
    before(model, optimizer)
    with optimizer.paused():
        if how == "paused":
            rows_of(model)
    if how == "refreshed and read":
        optimizer.refresh()
    rows = in_job(worker.job)
    if how == "paused":
        train(model, optimizer, items("next"))
        assert rows_of(model) == [it + 1 for it in rows]
        return
    assert rows_of(model) == rows
    with pytest.raises(ValueError, match=READ):
        train(model, optimizer, items("next"))
    assert in_job(worker.job) == rows


@pytest.mark.parametrize("then", [edit, finish_epochs])
def test_an_edit_or_epochs_after_a_read_are_refused(worker, then):
    model, optimizer = wrap(worker, run="day")
    rows_of(model)
    with pytest.raises(ValueError, match=READ):
        then(model, optimizer)


@pytest.mark.parametrize("has_read", [False, True])
def test_a_second_optimizer_goes_on_from_the_first(worker, has_read):
    model, optimizer = wrap(worker)
    train(model, optimizer, items("first"))
    if has_read:
        rows_of(model)
    with pytest.raises(ValueError, match=READ) if has_read else nullcontext():
        train(*wrap(worker, model, lr=2), items("second"))
    assert in_job(worker.job) == [1 if has_read else 3] * ROWS


@pytest.mark.parametrize("passes_before", [0, 1])
def test_a_read_in_an_epoch_must_come_after_its_last_loop(job, passes_before):
    with launch(job) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            for at in range(passes_before):
                train(model, optimizer, items(f"pass {at}"))
            rows_of(model)
            with pytest.raises(ValueError, match=READ):
                train(model, optimizer, items("last"))
            raise Crash
    assert in_job(job) == [passes_before] * ROWS


def test_a_verdict_cannot_judge_a_loop_that_was_left(job):
    with launch(job) as (model, optimizer):
        next(epochs := optimizer.epochs("run", 1))
        leave_pass(model, optimizer)
        for use in lambda: rows_of(model), lambda: edit(model, optimizer), lambda: next(epochs):
            with pytest.raises(ValueError, match="has left pass 'next' before its end"):
                use()
        assert rows_of(model) == [0] * ROWS  # The epochs are left, so it may save.
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("next"))
        assert rows_of(model) == [1] * ROWS


def test_reads_are_free_around_batches_with_no_name(job):
    def script():
        with launch(job) as (model, optimizer):
            for batches in [[0]], [[0]], items("first"), items("second"):
                rows_of(model)
                train(model, optimizer, batches)

    script()
    with pytest.raises(ValueError, match="an earlier launch"):
        script()
    assert in_job(job) == [4] + [2] * (ROWS - 1)


def test_a_change_in_a_pause_is_refused_and_not_dropped(worker):
    model, optimizer = wrap(worker)
    with pytest.raises(ValueError, match="editing"), optimizer.paused():
        model.rows.weight.data[0] = 7


def test_only_the_same_loop_may_follow_a_break(worker):
    model, optimizer = wrap(worker)
    leave_pass(model, optimizer)
    for other in items("other"), [[0]]:
        with pytest.raises(ValueError, match=r"Only the same loop may follow.*limit="):
            train(model, optimizer, other)
    train(model, optimizer, items("next"))
    with pytest.raises(ValueError, match="been through pass 'next'"):
        train(model, optimizer, items("next"))
    assert in_job(worker.job) == [1] * ROWS


def test_a_stopped_script_may_read_between_the_passes_that_it_passes_over(job):
    for stops in True, False:
        with launch(job) as (model, optimizer):
            train(model, optimizer, items("epoch 0"))
            if stops:
                optimizer.stop_job()
            for epoch in 1, 2:
                train(model, optimizer, items(f"epoch {epoch}"))
                assert not stops or rows_of(model) == [1] * ROWS
    assert in_job(job) == [3] * ROWS


def run(job, epochs, saved=None, crash_in=None):
    with launch(job) as (model, optimizer):
        if saved:
            optimizer.load_state_dict(saved)
        for epoch in epochs:
            train(model, optimizer, items(f"epoch {epoch}"), 2 if epoch == crash_in else None)
        return optimizer.state_dict()


def test_a_scripts_own_checkpoint_cannot_skip_passes_that_were_undone(job, tmp_path):
    saved = run(job, [0])
    paceline.checkpoint(tmp_path / "job", job)
    saved = run(job, [2], run(job, [1], saved))
    paceline.restore(tmp_path / "job", job, replace=True)
    with pytest.raises(paceline.RolledBack, match="rolled back since this state_dict"):
        run(job, [3], saved)
    assert in_job(job) == [1] * ROWS
    run(job, range(4))
    assert in_job(job) == [4] * ROWS


@pytest.mark.parametrize("crash_in", [2, None])
def test_a_launch_that_reads_nothing_may_end_anywhere(job, crash_in):
    run(job, range(3), crash_in=crash_in)
    for epochs in [0], [2], range(3):
        run(job, epochs)
    assert in_job(job) == [3] * ROWS


def test_rank_0s_first_values_count(job):
    def script(model, optimizer, rank):
        state = {"best": None, "count": 0} if rank else {"best": 0.3, "count": 0, "own": 1}
        for epoch in optimizer.epochs("run", 2, state):
            train(model, optimizer, items(f"epoch {epoch}"))
            state["count"] += 1
        return state

    assert on_ranks(job, script) == [{"best": 0.3, "count": 2, "own": 1}] * 2


def test_a_restart_in_the_first_epoch_keeps_the_score_of_the_start(job):
    for crash_at in (2, None):
        with launch(job) as (model, optimizer):
            with optimizer.paused():
                state = {"first": model.steps.item()}
            for _ in optimizer.epochs("run", 1, state):
                train(model, optimizer, items("all"), crash_at)
    assert state == {"first": 0}
