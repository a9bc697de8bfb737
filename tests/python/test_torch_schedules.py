"""Rates are the same as in one process, also for a worker that restarts or misses clocks."""

import gc
import os
import subprocess
import sys
import threading
import time
import zlib
from contextlib import closing, nullcontext, suppress
from functools import partial
from itertools import islice

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler
from torch_support import IDS, Table, in_threads, lockstep_job, lone_worker, sgd  # noqa: F401

import paceline
import paceline.torch as pt
from paceline.torch._schedule_records import Record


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
        optimizer.zero_grad()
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
                    optimizer.zero_grad()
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
            model, optimizer = start(worker, schedule="run")
            schedule = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0)
            for rate in expected:
                assert moves(model, optimizer, range(2)) == [rate] * 2
                schedule.step(1.0)


@pytest.mark.parametrize("gamma", [0.95, 1.05])
@pytest.mark.parametrize("in_epochs", [False, True])
def test_a_restart_keeps_the_rate_of_a_schedule_beside_a_plateau(job, in_epochs, gamma):
    def script(crashes):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            decay = lr_scheduler.ExponentialLR(optimizer, gamma)
            plateau = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
            for epoch in optimizer.epochs("run", 3) if in_epochs else range(0 if crashes else 2, 3):
                for count, _ in enumerate(optimizer.steps(paceline.Pass(f"epoch{epoch}", 8, 1))):
                    if epoch == 2 and (count == 4 or not crashes):
                        return optimizer.param_groups[0]["lr"]
                    model.weight.sum().backward()
                    optimizer.step()
                    optimizer.zero_grad()
                    decay.step()
                plateau.step(1.0)
        return None

    assert [script(crashes=True), script(crashes=False)] == pytest.approx([0.5 * gamma**20] * 2)


def test_a_plateau_at_its_least_rate_stays_there_after_a_restart(job):
    for expected in ([1, 1, 0.6], [0.6]):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker, schedule="run")
            schedule = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0, min_lr=0.6)
            for rate in expected:
                assert moves(model, optimizer, range(2)) == [rate] * 2
                schedule.step(1.0)


class CrashError(Exception):
    pass


def launch(job, folder, day, data, ending="break", **options):
    """The rates of a script that takes two steps."""
    if not (file := folder / day).exists():
        file.write_text(f"{day}\n" * 9)
        os.utime(file, (0, 0))  # Text that is fresh waits its turn.
    batches = paceline.FilePass("clicks", folder, 1) if data == "files" else range(2)
    seen = []
    with suppress(CrashError), closing(paceline.connect(job)) as worker:
        model, optimizer = start(worker, **options)
        schedule = lr_scheduler.ExponentialLR(optimizer, 0.5)
        for _ in optimizer.steps(batches):
            seen.append(optimizer.param_groups[0]["lr"])
            model.weight.sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            schedule.step()
            if len(seen) == 2 and data != "finished":
                break
        if ending == "crash":
            raise CrashError
    return seen


@pytest.mark.parametrize("data", ["finished", "left", "files"])
def test_after_a_script_that_ended_the_next_must_say_whether_it_goes_on(job, tmp_path, data):
    assert launch(job, tmp_path, "monday", data) == [1, 0.5]
    with pytest.raises(ValueError, match=r"schedule='day 2'.*schedule=''"):
        launch(job, tmp_path, "tuesday", data)
    assert launch(job, tmp_path, "tuesday", data, schedule="") == [0.25, 0.125]
    assert launch(job, tmp_path, "wednesday", data, schedule="wednesday") == [1, 0.5]


@pytest.mark.parametrize("data", ["finished", "left", "files"])
def test_after_a_crash_the_next_script_goes_on(job, tmp_path, data):
    assert launch(job, tmp_path, "monday", data, "crash") == [1, 0.5]
    assert launch(job, tmp_path, "tuesday", data, "crash") == [0.25, 0.125]


UNCLOSED = """
import sys, torch, paceline, paceline.torch as pt

def main(worker):
    model = torch.nn.Linear(1, 1, bias=False)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    for _ in optimizer.steps(range(2)):
        model.weight.sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()

worker = paceline.connect(sys.argv[1])
"""
ENDINGS = {
    "plain": "main(worker); del worker; import gc; gc.collect()",
    "crash": "main(worker); raise KeyError",
    "exit in with": "with worker: main(worker); sys.exit(3)",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_script_has_ended_without_close_unless_it_raised(job, tmp_path, ending):
    script = subprocess.run([sys.executable, "-c", UNCLOSED + ENDINGS[ending], job])
    assert bool(script.returncode) == (ending != "plain")
    with nullcontext() if script.returncode else pytest.raises(ValueError, match="has ended"):
        assert launch(job, tmp_path, "tuesday", "finished") == [0.25, 0.125]


def test_a_rank_that_restarts_slowly_goes_on_where_the_others_do(job):
    def run(worker, batches, is_slow=False):
        with worker:
            model, optimizer = start(worker)
            step, seen = lr_scheduler.ExponentialLR(optimizer, 0.5).step, []
            for _ in optimizer.epochs("day", 1):
                assert not is_slow or has_pushed.wait(60)
                for _ in islice(optimizer.steps(batches), 2):
                    seen.append(optimizer.param_groups[0]["lr"])
                    model.weight.sum().backward()
                    optimizer.step()
                    optimizer.zero_grad()
                    step()
                    has_pushed.set()
                break
            return seen

    has_pushed = threading.Event()
    assert run(paceline.connect(job), range(4)) == [1, 0.5]
    has_pushed.clear()
    ranks = [partial(run, paceline.connect(job), range(2), is_slow) for is_slow in (False, True)]
    assert in_threads(*ranks) == [[0.25, 0.125]] * 2


def test_a_later_schedule_goes_on_from_the_record_of_release_0_3(job):
    def run(steps):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            first = lr_scheduler.ConstantLR(optimizer, 1)
            for _ in optimizer.epochs("first", 1):
                moves(model, optimizer, paceline.Pass("first", 2, 1), first.step)
            second, seen = lr_scheduler.ExponentialLR(optimizer, 0.5), []
            for _ in islice(optimizer.steps(paceline.Pass("second", 9, 1)), steps):
                seen.append(optimizer.param_groups[0]["lr"])
                model.weight.sum().backward()
                optimizer.step()
                optimizer.zero_grad()
                second.step()
            return seen

    assert run(2) == [1, 0.5]
    with paceline.connect(job) as worker:
        table = worker.table("paceline.schedule.v2.ExponentialLR.0")
        record = paceline.observe(job).read({table.name: None})[table.name]
        record[0] = 1 + zlib.crc32(b"2 ") % 2**16
        worker.assign({table: record})
    assert run(2) == [0.25, 0.125]


def test_a_list_that_release_0_3_left_takes_the_schedule_back_to_the_epochs_start(job):
    def run():
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            schedule, seen = lr_scheduler.ExponentialLR(optimizer, 0.5), []
            for _ in optimizer.epochs("day", 1):
                for _ in islice(optimizer.steps([0] * 9), 3):
                    seen.append(optimizer.param_groups[0]["lr"])
                    optimizer.zero_grad()
                    model.weight.sum().backward()
                    optimizer.step()
                    schedule.step()
                break
            return seen

    run()
    with paceline.connect(job) as worker:
        table = worker.table("paceline.schedule.v2.ExponentialLR.0")
        record = Record(*paceline.observe(job).read({table.name: None})[table.name])
        worker.assign({table: record._replace(start=0).floats()})
    assert run() == [1, 0.5, 0.25]


def test_a_schedule_goes_on_after_passes_of_one_step(job):
    for days, expected in (2, [1, 0.5]), (4, [0.25, 0.125]):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            step = lr_scheduler.ExponentialLR(optimizer, 0.5).step
            passes = [paceline.Pass(f"day {day}", 1, 1) for day in range(days)]
            assert [rate for it in passes for rate in moves(model, optimizer, it, step)] == expected


def test_a_schedule_keeps_to_the_data_when_the_accumulation_changes(worker):
    model, optimizer = start(worker, workers=2)
    schedule = lr_scheduler.ExponentialLR(optimizer, 0.9)
    for index, _ in enumerate(optimizer.steps(paceline.Pass("day", 60, 1))):
        model.weight.sum().backward()
        if index < 20 or index % 2:
            optimizer.step()
            optimizer.zero_grad()
            schedule.step()
    assert schedule.last_epoch == pytest.approx(20 / 2 + 40 / 4, abs=1)


def test_a_decay_follows_the_data_beside_each_days_warm_up(worker):
    model, optimizer = start(worker, workers=2)
    decay = lr_scheduler.ExponentialLR(optimizer, 0.9)
    for day in range(3):
        warm_up = lr_scheduler.LinearLR(optimizer, 0.5, total_iters=2)
        for _ in optimizer.steps(paceline.Pass(f"day {day}", 20, 1)):
            model.weight.sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            decay.step()
            warm_up.step()
    assert decay.last_epoch == pytest.approx(30, abs=2)


def test_a_parameter_that_moves_to_another_group_gets_its_rate(worker):
    model = nn.Linear(1, 1)
    optimizer = pt.Optimizer(sgd(model, 1), model, worker)
    assert moves(model, optimizer, [0]) == [1]
    optimizer.param_groups[0]["params"] = [model.bias]
    optimizer.add_param_group({"params": [model.weight], "lr": 0.25})
    optimizer.zero_grad()
    assert moves(model, optimizer, [0]) == [0.25]
    del optimizer.param_groups[1]
    with pytest.raises(ValueError, match="in place"):
        moves(model, optimizer, [0])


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
        optimizer.zero_grad()
        after_step()
    assert worker.rolled_back_at
    assert model.weight.item() == -sum(0.5**step for step in range(6))


def to_a_floor(optimizer, steps=4):
    return lr_scheduler.LambdaLR(optimizer, lambda step: max(1 - step / steps, 0.125))


def rates_in(model, optimizer, schedule, batches, every=1, seconds=0.0):
    """Each step's first item, with its rate."""
    seen = []
    for index, batch in enumerate(optimizer.steps(batches)):
        model.weight.sum().backward()
        time.sleep(seconds)
        if (index + 1) % every == 0:
            seen.append((batch[0], optimizer.param_groups[0]["lr"]))
            optimizer.step()
            optimizer.zero_grad()
            schedule.step()
    return seen


SHAPES = {
    "lambda": lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / 80),
    "recursive": lambda optimizer: lr_scheduler.LinearLR(optimizer, 1.0, 0.0, total_iters=80),
    "sequence": lambda optimizer: lr_scheduler.SequentialLR(
        optimizer,
        [
            lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / 80),
            lr_scheduler.LambdaLR(optimizer, lambda step: 0.75 - step / 80),
        ],
        [20],
    ),
}


@pytest.mark.parametrize(("shape", "every"), [("lambda", 2), ("recursive", 1), ("sequence", 1)])
def test_a_schedule_follows_the_data_though_one_worker_takes_most(job, shape, every):
    paceline.set_mode("async", job)
    items, ready = 80 * every, threading.Barrier(2)

    def script(worker, seconds):
        with worker:
            model, optimizer = start(worker)
            schedule, seen = SHAPES[shape](optimizer), []
            for epoch in range(2):
                ready.wait()
                data = paceline.Pass(f"epoch{epoch}", items, 1)
                rates = rates_in(model, optimizer, schedule, data, every, seconds)
                seen += [((epoch * items + item) / (2 * items), rate) for item, rate in rates]
                assert schedule.last_epoch == 40 * (epoch + 1)
            return seen

    workers = [paceline.connect(job) for _ in range(2)]
    fast, slow = in_threads(*map(partial, [script] * 2, workers, [0.004, 0.03]))
    assert len(fast) > 1.5 * len(slow)
    for done, rate in fast:
        assert rate == pytest.approx(1 - done, abs=0.06)
    assert 0 < slow[-1][1] < 0.2


@pytest.mark.parametrize("every", [None, 4])
@pytest.mark.parametrize("mode", ["lockstep", "async"])
def test_a_rate_from_a_workers_own_count_is_refused_once_that_is_off(job, mode, every):
    paceline.set_mode(mode, job)
    ready = threading.Barrier(2)

    def script(worker, seconds):
        with worker:
            model, optimizer = start(worker)
            schedule = every and lr_scheduler.ExponentialLR(optimizer, 0.9)
            ready.wait()
            for count, _ in enumerate(optimizer.steps(paceline.Pass("day", 80, 1))):
                if not schedule:
                    optimizer.param_groups[0]["lr"] = 1 - count / 80
                model.weight.sum().backward()
                time.sleep(seconds)
                optimizer.step()
                optimizer.zero_grad()
                if schedule and count % every == 0:
                    schedule.step()

    scripts = [partial(script, paceline.connect(job), seconds) for seconds in (0.002, 0.08)]
    with pytest.raises(ValueError, match="LambdaLR") if mode == "async" else nullcontext():
        in_threads(*scripts)


def test_workers_says_what_a_schedule_was_sized_for(worker):
    model, optimizer = start(worker, workers=2)
    rates = moves(model, optimizer, paceline.Pass("day", 6, 1), to_a_floor(optimizer).step)
    assert rates == [1, 1, 0.75, 0.75, 0.5, 0.5]


def test_a_warm_up_that_the_script_stops_stepping_reaches_its_top(worker):
    model, optimizer = start(worker, workers=2)
    schedule = lr_scheduler.LinearLR(optimizer, 0.2, total_iters=4)
    steps = iter([schedule.step] * 4)
    rates = moves(model, optimizer, paceline.Pass("day", 8, 1), lambda: next(steps, list)())
    assert rates[-2:] == [1, 1]


def test_a_rate_that_the_script_lowers_by_hand_stays_lowered(worker):
    def after_step():
        schedule.step()
        optimizer.param_groups[0]["lr"] /= 2

    model, optimizer = start(worker, workers=2)
    schedule = lr_scheduler.ExponentialLR(optimizer, 1)
    assert moves(model, optimizer, paceline.Pass("day", 3, 1), after_step) == [1, 0.5, 0.25]


@pytest.mark.parametrize("data", ["passes", "files"])
def test_another_day_starts_its_own_schedule_and_a_restart_does_not(job, tmp_path, data):
    def day(name, crashes=False):
        if not (file := tmp_path / name).exists():
            file.write_text("a\n" * 4)
        files = paceline.FilePass("clicks", tmp_path, 1)
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            schedule, seen = to_a_floor(optimizer), []
            for _ in optimizer.steps(files if data == "files" else paceline.Pass(name, 4, 1)):
                seen.append(optimizer.param_groups[0]["lr"])
                model.weight.sum().backward()
                optimizer.step()
                optimizer.zero_grad()
                schedule.step()
                if crashes and len(seen) == 2:
                    break
            return seen

    assert day("monday") == [1, 0.75, 0.5, 0.25]
    assert day("tuesday", crashes=True) + day("tuesday") == [1, 0.75, 0.5, 0.25]


def test_epochs_tell_a_restart_from_another_day_with_data_of_ones_own(job, caplog):
    def day(name, batches=(2, 2), crashes=False):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            schedule, seen = lr_scheduler.ExponentialLR(optimizer, 0.5), []
            for epoch in optimizer.epochs(name, 2):
                seen += moves(model, optimizer, range(batches[epoch]), schedule.step)
                if crashes and epoch == 1:
                    break
            return seen

    assert day("monday") == [1, 0.5, 0.25, 0.125]
    # A script that leaves out what it has trained goes on. One that repeats it repeats its rates.
    assert day("tuesday", (1, 2), True) + day("tuesday", (0, 1)) == [1, 0.5, 0.25, 0.125]
    assert day("friday", (2, 1), True) + day("friday", (0, 1)) == [1, 0.5, 0.25, 0.25]
    assert "goes on from step" not in caplog.text


def test_a_named_schedule_goes_on_from_day_to_day(job):
    for day, expected in enumerate([[1, 0.75], [0.5, 0.25]]):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker, schedule="january")
            batches = paceline.Pass(f"day{day}", 2, 1)
            assert moves(model, optimizer, batches, to_a_floor(optimizer).step) == expected


def test_a_schedule_at_its_floor_is_not_inherited_with_data_of_ones_own(job):
    def day(**options):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker, **options)
            return moves(model, optimizer, range(2), to_a_floor(optimizer, steps=2).step)

    assert day() == [1, 0.5]
    with pytest.raises(ValueError, match=r"schedule='day 2'.*schedule=''"):
        day()
    assert day(schedule="") == [0.125, 0.125]


def test_a_frozen_scheduler_is_followed(job):
    for expected in ([1, 0.5], [0.25, 0.125]):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker, schedule="run")
            schedule = lr_scheduler.ExponentialLR(optimizer, 0.5)
            gc.freeze()
            try:
                assert moves(model, optimizer, range(2), schedule.step) == expected
            finally:
                gc.unfreeze()


class Halving:
    """A scheduler of some library, which is no LRScheduler."""

    def __init__(self, optimizer):
        self.optimizer, self.last_epoch = optimizer, 0
        optimizer.param_groups[0]["initial_lr"] = 1

    def step(self):
        self.last_epoch += 1
        self.optimizer.param_groups[0]["lr"] = 0.5**self.last_epoch

    def state_dict(self):
        return {"last_epoch": self.last_epoch}

    def load_state_dict(self, state):
        vars(self).update(state)


def test_a_scheduler_of_an_unknown_kind_must_be_named(job):
    def script(told):
        model = nn.Linear(1, 1, bias=False)
        schedule = Halving(inner := sgd(model, 1))
        with paceline.connect(job) as worker:
            options = {"scheduler": schedule if told else None, "schedule": "run"}
            optimizer = pt.Optimizer(inner, model, worker, **options)
            return moves(model, optimizer, range(2), schedule.step)

    with pytest.raises(ValueError, match="scheduler=it"):
        script(told=False)
    assert script(told=True) + script(told=True) == [1, 0.5, 0.25, 0.125]


def test_a_pass_that_0_2_0_began_goes_on_at_its_rate(worker):
    phase = 1 + zlib.crc32(b"1 ") % 2**16
    record = np.array([phase, 2, 1, 1, 0.75])
    worker.dense("paceline.schedule.LambdaLR.0", 5, optimizer=paceline.Mean(), values=record)
    data = paceline.Pass("epoch", 4, 1)
    for step, _ in islice(worker.steps(data), 2):
        step.push()
    model, optimizer = start(worker)
    assert moves(model, optimizer, data, to_a_floor(optimizer).step) == [0.5, 0.25]


def test_a_schedule_of_a_later_format_is_refused(worker):
    worker.dense("paceline.schedule.v3.LambdaLR.0", 20, optimizer=paceline.Mean())
    model, optimizer = start(worker)
    with pytest.raises(ValueError, match="format 3"):
        moves(model, optimizer, range(1), to_a_floor(optimizer).step)


def test_rows_with_their_own_optimizer_warm_up_with_their_group(worker):
    rows = Table(1, init=paceline.Constant(), optimizer=paceline.SGD(2))
    model = nn.Sequential(rows, nn.Linear(1, 1))
    groups = [{"params": model[1].parameters()}, {"params": rows.parameters()}]
    optimizer = pt.Optimizer(torch.optim.Adam(groups, 0.001), model, worker)
    schedule = lr_scheduler.LambdaLR(optimizer, [lambda _: 1, lambda step: min(step / 2, 1)])
    seen = []
    for _ in optimizer.steps(range(4)):
        rows(IDS[:1]).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()
        seen.append(rows(IDS[:1]).item())
    assert seen == [0, -1, -3, -5]
