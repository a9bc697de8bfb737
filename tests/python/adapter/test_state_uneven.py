"""Ranks that do unequal parts of an epoch all end it alike."""

from contextlib import nullcontext
from functools import partial

import pytest
from state_support import (
    ROWS,
    Stateful,
    in_job,
    in_threads,
    items,
    launch,
    on_ranks,
    roll_back,
    rows_of,
    share_of,
    train,
    until_awaited,
    wrap,
)
from torch.optim.lr_scheduler import ExponentialLR

import paceline
from paceline.torch.state.meeting import Meeting


@pytest.mark.parametrize("batches", [0, 1])
def test_a_rank_that_has_changed_no_weight_judges_the_whole_epoch(job, batches):
    def script(model, optimizer, rank):
        for _ in optimizer.epochs("run", 1):
            if rank == 0:
                for batch in optimizer.steps(Stateful(share_of(0)[:batches])):
                    model(batch).backward()
                    optimizer.skip(everyone=True)
            else:
                train(model, optimizer, Stateful(share_of(1)))
            judged = rows_of(model)
        return judged

    assert on_ranks(job, script, workers=2) == [in_job(job)] * 2
    assert any(in_job(job))


def test_ranks_end_an_epochs_loop_at_one_place_of_their_schedule(job):
    class Late(Stateful):
        def __iter__(self):
            for batch in super().__iter__():
                if self.position == 3:
                    until_awaited(job, "w1")
                yield batch

    def script(model, optimizer, rank):
        scheduler = ExponentialLR(optimizer, 0.5)
        for _ in optimizer.epochs("run", 1):
            batches = Late(share_of(1) + share_of(0)[1:]) if rank else Stateful(share_of(0)[:1])
            train(model, optimizer, batches, scheduler=scheduler)
            place = scheduler.last_epoch
        return place

    assert on_ranks(job, script, workers=2) == [3, 3]


def test_a_worker_that_comes_after_a_verdicts_stop_hears_how_the_epochs_ended(job):
    with paceline.connect(job) as first, paceline.connect(job) as late:
        (model, optimizer), (late_model, late_optimizer) = wrap(first), wrap(late)
        state, late_state = {"best": None}, {"best": None}
        with late_optimizer.paused():
            for _ in optimizer.epochs("run", 3, state):
                train(model, optimizer, items("epoch 0"))
                state["best"] = 0.5
                optimizer.stop_job()
        assert not list(late_optimizer.epochs("run", 3, late_state))
        assert late_state == {"best": 0.5}
        assert rows_of(late_model) == [1] * ROWS


def test_a_rank_does_not_wait_for_itself_after_a_rollback(job, worker, tmp_path, monkeypatch):
    def come_and_roll_back(meeting, number):
        paceline.checkpoint(tmp_path / "before", job)
        come_to(meeting, number)
        roll_back(job, tmp_path / "before", worker)

    come_to = Meeting.come_to
    monkeypatch.setattr(Meeting, "come_to", come_and_roll_back)
    _, optimizer = wrap(worker, rank=0)
    with pytest.raises(paceline.RolledBack):
        list(optimizer.epochs("run", 1, {"best": 1}))


@pytest.mark.parametrize("changed", [[0], [1], [0, 1]])
def test_a_rate_that_one_rank_sets_between_two_loops_is_refused(job, changed):
    paceline.set_mode("async", job)  # So that one thread can take both ranks' steps.
    with launch(job, rank=0) as first, launch(job, rank=1) as second:
        ranks = [first[1], second[1]]
        epochs = [it.epochs("run", 1) for it in ranks]
        for each in epochs:
            next(each)
        in_threads(*(partial(train, *it, items("first")) for it in (first, second)))
        for rank in changed:
            ranks[rank].param_groups[0]["lr"] = 0.5
        loops = [iter(it.steps(items("second"))) for it in ranks]
        for (model, _), loop in zip((first, second), loops, strict=True):
            model(next(loop)).backward()
        ranks[0].step()
        refused = pytest.raises(paceline.InvalidArgument, match="began with the rates")
        with refused if len(changed) == 1 else nullcontext():
            ranks[1].step()
        for each in loops + epochs:
            each.close()


def test_a_restart_that_leaves_atop_a_half_trained_epoch_neither_hides_nor_ends_it(job):
    with launch(job) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("all"), crash_at=2)
    with launch(job) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            break
        assert rows_of(model) == [1] * 4 + [0] * 8
    with launch(job) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("all"))
    assert in_job(job) == [1] * ROWS
