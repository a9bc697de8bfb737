"""Rates are the same as in one process, also for a worker that restarts or misses clocks."""

from functools import partial

import pytest
from torch import nn
from torch.optim import lr_scheduler
from torch_support import in_threads, lockstep_job, lone_worker, sgd  # noqa: F401

import paceline
import paceline.torch as pt


def start(worker, lr=1.0, **options):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    return model, pt.Optimizer(sgd(model, lr), model, worker, **options)


def moves(model, optimizer, batches, after_step=lambda: None):
    """The rates at which the servers took the steps."""
    seen = []
    for _ in optimizer.steps(batches):
        before = model.weight.item()
        model.weight.sum().backward()
        optimizer.step()
        after_step()
        seen.append(pytest.approx(before - model.weight.item(), abs=1e-5))
    return seen


@pytest.mark.parametrize("by_epoch", [False, True])
def test_a_restarted_script_goes_on_at_the_jobs_rate(job, by_epoch):
    def script(crash_after):
        seen = []
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            schedule = lr_scheduler.ExponentialLR(optimizer, 0.9)
            for epoch in range(3):
                for _ in optimizer.steps(paceline.Pass(f"epoch{epoch}", 4, 1)):
                    seen.append(optimizer.param_groups[0]["lr"])
                    model.weight.sum().backward()
                    optimizer.step()
                    if len(seen) == crash_after:
                        return seen
                    if not by_epoch:
                        schedule.step()
                if by_epoch:
                    schedule.step()
        assert model.weight.item() == pytest.approx(-sum(expected))
        return seen

    expected = [0.9 ** (step // 4 if by_epoch else step) for step in range(12)]
    assert script(crash_after=6) + script(crash_after=None) == pytest.approx(expected)


def test_a_worker_that_gets_no_batch_at_the_end_of_a_pass_keeps_up(job):
    def script(worker):
        with worker:
            model, optimizer = start(worker)
            schedule = lr_scheduler.ExponentialLR(optimizer, 0.9)
            for epoch in range(3):
                moves(model, optimizer, paceline.Pass(f"epoch{epoch}", 7, 1), schedule.step)
        return model.weight.item()

    weights = in_threads(*(partial(script, paceline.connect(job)) for _ in range(2)))
    assert weights == pytest.approx([-sum(0.9**step for step in range(12))] * 2)


def test_a_finished_schedule_starts_again_only_under_a_new_name(job):
    def day(**options):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker, **options)
            schedule = lr_scheduler.CosineAnnealingLR(optimizer, 2)
            return moves(model, optimizer, range(2), schedule.step)

    assert day() == [1, 0.5]
    with pytest.raises(ValueError, match="schedule='day 2'"):
        day()
    assert day(schedule="day 2") == [1, 0.5]


def test_a_second_scheduler_starts_at_its_beginning(worker):
    model, optimizer = start(worker)
    for _ in range(2):
        schedule = lr_scheduler.LambdaLR(optimizer, lambda step: 0.5**step)
        assert moves(model, optimizer, range(3), schedule.step) == [1, 0.5, 0.25]


def test_a_rate_that_a_plateau_lowered_survives_a_restart(job):
    for expected in ([1, 1, 0.1], [0.1]):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            schedule = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0)
            for rate in expected:
                assert moves(model, optimizer, range(2)) == [rate] * 2
                schedule.step(1.0)


@pytest.mark.parametrize("wrapped", [False, True])
def test_a_scheduler_still_acts_after_the_optimizers_state_is_loaded(worker, wrapped):
    model = nn.Linear(1, 1, bias=False)
    inner = sgd(model, lr=1)
    schedule = lr_scheduler.ExponentialLR(inner, 0.5)
    optimizer = pt.Optimizer(inner, model, worker)
    loaded = optimizer if wrapped else inner
    loaded.load_state_dict(loaded.state_dict())
    assert moves(model, optimizer, range(3), schedule.step) == [1, 0.5, 0.25]


def test_a_rate_may_start_at_zero(worker):
    model, optimizer = start(worker, lr=0)
    raise_rate = partial(optimizer.param_groups[0].update, lr=0.3)
    assert moves(model, optimizer, range(2), raise_rate) == [0, 0.3]


def test_param_groups_show_the_rate_at_which_the_job_trains(job):
    def script(lr):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker, lr)
            assert moves(model, optimizer, [0]) == [optimizer.param_groups[0]["lr"]]
            return optimizer.param_groups[0]["lr"]

    assert [script(0.1), script(0.3)] == [0.1, 0.3]
    paceline.set_lr(0.01, job)
    assert [script(0.01), script(0.1), script(0.3)] == [0.01, 0.01, 0.3]


@pytest.mark.parametrize("shared", [False, True])
def test_a_rollback_takes_the_schedule_back(worker, tmp_path, shared):
    def after_step():
        schedule.step()
        if schedule.last_epoch == 2 and not (tmp_path / "saved").exists():
            optimizer.ticket.wait()
            paceline.checkpoint(tmp_path / "saved", worker.job)
        if schedule.last_epoch == 4 and not worker.rolled_back_at:
            optimizer.ticket.wait()
            paceline.restore(tmp_path / "saved", worker.job, replace=True)

    model, optimizer = start(worker)
    schedule = lr_scheduler.ExponentialLR(optimizer, 0.5)
    for _ in optimizer.steps(paceline.Pass("epoch", 6, 1) if shared else range(6)):
        model.weight.sum().backward()
        optimizer.step()
        after_step()
    assert worker.rolled_back_at
    assert model.weight.item() == -sum(0.5**step for step in range(6))
