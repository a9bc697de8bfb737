"""A loop puts its scheduler at the run's steps, and nothing else changes the rate."""

import contextlib
import io
import itertools
import os
import threading
from functools import partial

import pytest
import torch
from loop_support import (
    BATCHES,
    IDS,
    Model,
    a_pass,
    after_steps,
    assert_job_has,
    backward,
    before_steps,
    command,
    loop,
    loss_of,
    on_ranks,
    sgd,
    train,
    train_pass,
    wrap,
)
from torch.optim import lr_scheduler as lr

import paceline
import paceline.torch as pt


class Killed(Exception):
    pass


def counter(optimizer):
    """Its rate shows its position."""
    return lr.LambdaLR(optimizer, lambda position: (position + 1) / 1000)


def position(optimizer):
    return round(optimizer.param_groups[0]["lr"] * 1e4) - 1


def positions(model, optimizer, scheduler, batches, at=lambda _: None, /, **options):
    """Trains, and gives each batch's position."""
    seen = []
    for _ in optimizer.steps(batches, **{"scheduler": scheduler} | options):
        seen.append(position(optimizer))
        optimizer.backward(loss_of(model, IDS), len(IDS))
        at(len(seen))
        optimizer.step()
        scheduler.step()
    return seen


@contextlib.contextmanager
def launch(job, **options):
    with contextlib.suppress(Killed), paceline.connect(job, "w") as worker:
        model, optimizer = wrap(worker, norm=False, **options)
        yield model, optimizer, counter(optimizer)


def kill_at(place):
    def at(count):
        if count == place:
            raise Killed

    return at


class WarmUp(lr.LRScheduler):
    """It holds the scheduler that follows it, and keeps a log."""

    def __init__(self, optimizer):
        self.after, self.log = lr.ExponentialLR(optimizer, 0.7), io.TextIOWrapper(io.BytesIO())
        super().__init__(optimizer)

    def get_lr(self):
        if self.last_epoch > 2:
            self.after.step()
            return self.after.get_last_lr()
        return [each * (self.last_epoch + 1) / 3 for each in self.base_lrs]


class Foreign:
    def __init__(self, optimizer):
        self.optimizer, self.steps = optimizer, 0

    def step(self):
        self.steps += 1
        self.optimizer.param_groups[0]["lr"] = 0.1 / self.steps

    def state_dict(self):
        return {"steps": self.steps}

    def load_state_dict(self, state):
        self.steps = state["steps"]


SCHEDULERS = {
    "sequential": lambda it: lr.SequentialLR(
        it, [lr.LinearLR(it, 0.1, total_iters=3), lr.CosineAnnealingLR(it, 11)], [3]
    ),
    "chained": lambda it: lr.ChainedScheduler([lr.ConstantLR(it, 0.5, 4), lr.StepLR(it, 2, 0.8)]),
    "cycle": lambda it: lr.OneCycleLR(it, 0.1, 14, cycle_momentum=False),
    "restarts": lambda it: lr.CosineAnnealingWarmRestarts(it, 3),
    "from zero": lambda it: lr.LambdaLR(it, lambda step: min(step / 4, 1)),
    "holding another": WarmUp,
    "foreign": Foreign,
}


@pytest.mark.filterwarnings("ignore:Detected call of")
@pytest.mark.parametrize("kind", SCHEDULERS)
def test_a_scheduler_goes_through_a_kill_a_drop_and_a_rollback(job, kind, tmp_path):
    def script(worker, faults):
        model, optimizer = wrap(worker, norm=False)
        scheduler, count = SCHEDULERS[kind](optimizer), itertools.count()
        for name in ("first", "second"):
            for items in (
                optimizer.steps(a_pass(name), scheduler=scheduler)
                if worker
                else torch.arange(35).split(5)
            ):
                optimizer.zero_grad()
                loss_of(model, IDS[items]).backward()
                optimizer.step()
                if fault := faults.get(next(count)):
                    optimizer.ticket._settle(None)
                    fault()
                scheduler.step()
            optimizer.param_groups[0]["lr"] *= 0.9
        return model

    with pytest.raises(Killed), paceline.connect(job, "w") as worker:
        script(worker, {8: lambda: kill_at(0)(0)})
    faults = {
        0: lambda: paceline.checkpoint(tmp_path / "saved", job),
        1: lambda: command(job, "evict", "w"),
        3: lambda: paceline.restore(tmp_path / "saved", job, replace=True),
    }
    with paceline.connect(job, "w") as worker:
        script(worker, faults)
    assert_job_has(job, script(None, {}))


@pytest.mark.parametrize("source", [BATCHES, a_pass()])
def test_a_dropped_step_does_not_count(job, source):
    with launch(job) as script:
        seen = positions(*script, source, lambda at: at == 3 and command(job, "evict", "w"))
        assert (seen, position(script[1])) == ([0, 1, 2, 2, 3, 4, 5, 6], 7)


def test_skipped_and_overflowed_steps_count(worker):
    scaler = torch.amp.GradScaler("cpu")
    model, optimizer = wrap(worker, scaler=scaler)
    scheduler, seen = counter(optimizer), []
    for index, _ in enumerate(optimizer.steps(a_pass(), scheduler=scheduler)):
        seen.append(position(optimizer))
        if index in (0, 3):
            optimizer.skip()
            continue
        scaler.scale(loss_of(model, IDS) * (torch.inf if index in (1, 6) else 1)).backward()
        scale = scaler.get_scale()
        scaler.step(optimizer)
        scaler.update()
        if scaler.get_scale() >= scale:
            scheduler.step()
    assert [*seen, position(optimizer)] == list(range(8))


def test_a_short_group_counts_once_and_the_groups_may_change(job):
    with launch(job) as script:
        assert positions(*script, a_pass("a"), accumulate=3) == [0, 0, 0, 1, 1, 1, 2]
        assert positions(*script, iter(BATCHES), accumulate=4) == [3] * 4 + [4] * 3
        assert positions(*script, a_pass("b", 15, drop_last=True)) == [5, 6]
        assert position(script[1]) == 7


@pytest.mark.parametrize("source", [BATCHES, a_pass()])
def test_a_loop_that_is_left_counts_its_last_step(worker, source):
    model, optimizer = wrap(worker)
    scheduler = counter(optimizer)
    for _ in range(2):
        for _ in itertools.islice(optimizer.steps(source, scheduler=scheduler), 3):
            loss_of(model, IDS).backward()
            optimizer.step()
            scheduler.step()
    assert position(optimizer) == 6


def test_between_loops_the_rate_and_the_choice_of_scheduler_are_the_scripts(job):
    with launch(job) as (model, optimizer, scheduler):
        positions(model, optimizer, scheduler, a_pass("a", items=10))
        optimizer.param_groups[0]["lr"] = 0.05
        train_pass(model, optimizer, a_pass("b"), scheduler=[])
        assert optimizer.param_groups[0]["lr"] == 0.05
        assert positions(model, optimizer, scheduler, a_pass("c", items=15))[1:] == [3, 4]
        assert positions(model, optimizer, counter(optimizer), BATCHES[:2]) == [0, 1]


@pytest.mark.parametrize("move", ["step", "load"])
@pytest.mark.parametrize("place", ["before", "between", "verdict"])
def test_a_loops_scheduler_may_not_be_moved_outside_one(job, place, move):
    def script(model, optimizer, scheduler):
        ahead = scheduler.state_dict() | {"last_epoch": 5}
        for _ in optimizer.epochs("run", 1) if place == "verdict" else [0]:
            if place != "before":
                positions(model, optimizer, scheduler, a_pass("a", items=10))
            scheduler.step() if move == "step" else scheduler.load_state_dict(ahead)
        positions(model, optimizer, scheduler, a_pass("b"), kill_at(1))

    with launch(job) as parts, pytest.raises(paceline.InvalidArgument, match="outside a loop"):
        script(*parts)
    if place == "verdict":
        with launch(job) as (_, optimizer, _):
            assert next(optimizer.epochs("run", 1)) == 0


def test_a_scheduler_that_has_moved_is_refused_before_the_job_begins(job, worker):
    model = pt.convert(Model())
    scheduler = counter(inner := sgd(model))
    inner.step(), scheduler.step()
    with pytest.raises(paceline.InvalidArgument, match="stepped or loaded its LambdaLR"):
        pt.Optimizer(inner, model, worker, scheduler=scheduler)
    assert not paceline.observe(job).tables()


def test_a_restart_goes_on_in_its_pass_and_another_run_starts_afresh(job):
    with launch(job) as script:
        positions(*script, a_pass("one step", items=5))
        positions(*script, a_pass("monday"), kill_at(2))
    with launch(job) as script:
        assert positions(*script, a_pass("one step", items=5)) == []
        assert positions(*script, a_pass("monday")) == [2, 3, 4, 5, 6, 7]
    with launch(job, run="tuesday") as script:
        assert positions(*script, a_pass("tuesday", items=10)) == [0, 1]
    for run in ("wednesday", "thursday"):
        with launch(job, run=run) as script:
            assert positions(*script, BATCHES[:2]) == [0, 1]


@pytest.mark.parametrize("runs", [("", "second"), ("first", ""), ("first", "second")])
def test_a_run_that_continues_a_pass_counts_only_its_own_steps(job, runs):
    with launch(job, run=runs[0]) as script:
        positions(*script, a_pass(), kill_at(3))
    rest = a_pass(if_begun="continue")
    with launch(job, run=runs[1], takes_over=True) as script:
        positions(*script, rest, kill_at(3))
    with launch(job, run=runs[1], takes_over=True) as script:
        assert (positions(*script, rest), position(script[1])) == ([2, 3, 4], 5)


def test_a_rollback_to_before_a_runs_first_loop_keeps_where_it_began(job, tmp_path):
    def at(count):
        if count == 2:
            paceline.restore(tmp_path / "saved", job, replace=True)
        kill_at(5)(count)

    with launch(job) as script:
        positions(*script, a_pass(), kill_at(3))
    rest = a_pass(if_begun="continue")
    with launch(job, run="second", takes_over=True) as script:
        paceline.checkpoint(tmp_path / "saved", job)
        positions(*script, rest, at)
    with launch(job, run="second", takes_over=True) as script:
        assert positions(*script, rest) == [2, 3, 4]


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("dies_at", [2, 4, 6])
def test_limited_loops_share_one_schedule_through_a_kill(job, workers, dies_at):
    seen, count = [], itertools.count(1)

    def at(_):
        kill_at(dies_at)(next(count))
        seen.append(position(script[1]))

    for _ in range(2):
        with launch(job, run="run", workers=workers) as script:
            for _ in script[1].epochs("train", 3):
                positions(*script, a_pass(items=45), at, limit=3)
    assert seen == [step // workers for step in range(9)]


@pytest.mark.parametrize("in_an_epoch", [False, True])
@pytest.mark.parametrize("kind", ["limit", "named source"])
def test_a_restart_comes_through_loops_whose_count_has_gone_on(job, kind, in_an_epoch):
    def script(parts, at):
        source, seen = Counting(0), []
        for _ in parts[1].epochs("train", 1) if in_an_epoch else [0]:
            for turn in range(2):
                source.end += 3
                batches, options = (a_pass(), {"limit": 3})
                if kind == "named source":
                    batches, options = source, {"name": "stream"}
                seen += positions(*parts, batches, at if turn else int, **options)
                seen += positions(*parts, a_pass(f"after {turn}", items=10))
        return seen

    with launch(job, run="run") as parts:
        script(parts, kill_at(3))
    with launch(job, run="run") as parts:
        assert script(parts, int) == [7, 8, 9]


def test_a_restart_replays_each_phases_scheduler(job):
    def script(model, optimizer, _, at):
        for phase in range(2):
            decay = lr.ExponentialLR(optimizer, 0.5)
            positions(
                model, optimizer, decay, a_pass(f"phase {phase}", items=15), at if phase else int
            )
        return optimizer.param_groups[0]["lr"]

    with launch(job) as parts:
        script(*parts, kill_at(2))
    with launch(job) as parts:
        assert script(*parts, int) == pytest.approx(1e-4 / 2**6)


def test_a_pass_over_text_counts_its_lines(job, tmp_path):
    for name, width in (("a.csv", 1), ("b.csv", 60)):
        (tmp_path / name).write_text("".join(f"{'7' * width}{i}\n" for i in range(16)))
        os.utime(tmp_path / name, (0, 0))  # So that it is not waited for.
    files = paceline.FilePass("files", tmp_path, 4, wait=0)
    with launch(job) as script:
        positions(*script, files, kill_at(4))
    with launch(job) as script:
        assert positions(*script, files) == [3, 4, 5, 6, 7]
    with launch(job) as script:
        assert (positions(*script, files), position(script[1])) == ([], 8)


def test_a_runs_schedule_goes_on_across_launches_and_back_with_a_rollback(job, tmp_path):
    with launch(job, run="january") as script:
        positions(*script, a_pass("monday"), kill_at(5), accumulate=3)
    with launch(job, run="january") as script:
        assert positions(*script, a_pass("monday"), accumulate=3) == [1, 1, 1, 2]
        paceline.checkpoint(tmp_path / "saved", job)
    with launch(job, run="january") as script:
        assert positions(*script, a_pass("monday"), accumulate=3) == []
        assert positions(*script, a_pass("tuesday", items=10)) == [3, 4]
        assert positions(*script, BATCHES[:2]) == [5, 6]
    with launch(job, run="february") as script:
        assert positions(*script, BATCHES[:2]) == [0, 1]
    paceline.restore(tmp_path / "saved", job, replace=True)
    paceline.set_mode("async", job)
    with launch(job, run="january") as script:
        assert (positions(*script, a_pass("monday"), accumulate=3), position(script[1])) == ([], 3)
        assert positions(*script, a_pass("wednesday")) == list(range(3, 10))


def test_a_name_for_a_schedule_is_refused(worker):
    with pytest.raises(paceline.InvalidArgument, match=r"schedule= is gone.*run="):
        wrap(worker, schedule="january")
    with pytest.raises(paceline.InvalidArgument, match=r"schedule= is gone.*run="):
        wrap(worker)[1].steps(BATCHES, schedule="january")


class Counting:
    """A stateful source."""

    def __init__(self, end):
        self.done, self.end = 0, end

    def __iter__(self):
        while self.done < self.end:
            self.done += 1
            yield self.done

    def state_dict(self):
        return {"done": self.done}

    def load_state_dict(self, state):
        self.done = state["done"]


@pytest.mark.parametrize("mode", ["lockstep", "async"])
@pytest.mark.parametrize("kind", ["stateful", "resumes itself"])
def test_a_schedule_over_a_source_goes_on_after_a_restart(job, kind, mode):
    def source(begin, end):
        return Counting(end) if kind == "stateful" else range(begin, end)

    paceline.set_mode(mode, job)
    options = {"name": "stream"} if kind == "stateful" else {"resumes_itself": True}
    with launch(job, rank=0) as script:
        positions(*script, source(0, 5), kill_at(4), **options)
    with launch(job, rank=0) as script:
        assert positions(*script, source(3, 5), **options) == [3, 4]
    with launch(job, rank=0, run="next") as script:
        assert positions(*script, source(5, 7), **options) == [0, 1]


def test_ranks_with_uneven_batches_begin_the_next_loop_at_one_rate(job):
    def script(worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank, workers=2)
        scheduler = counter(optimizer)
        return [positions(model, optimizer, scheduler, range(4 - 3 * rank))[0] for _ in range(3)]

    assert on_ranks(job, script) == [[0, 3, 6]] * 2


def test_ranks_keep_to_ddp_though_one_has_no_batch_or_skips(job):
    barrier = threading.Barrier(3)

    def script(worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank, workers=3)
        scheduler, seen = counter(optimizer), []
        barrier.wait(60)
        for count in (5, 20, 35):
            for items in optimizer.steps(a_pass(str(count), items=count), scheduler=scheduler):
                seen.append((optimizer.clock, position(optimizer)))
                loss_of(model, IDS).backward()
                optimizer.skip(everyone=False) if 5 in items else optimizer.step()
            seen.append((None, position(optimizer)))
            barrier.wait(60)
        return seen

    seen = on_ranks(job, script, 3)
    assert [[at for clock, at in each if clock is None] for each in seen] == [[1, 3, 6]] * 3
    steps = sorted(it for each in seen for it in each if it[0] is not None)
    assert [at for _, at in steps] == [0, 1, 1, 1, 2, 3, 3, 3, 4, 4, 4, 5]


def test_workers_defaults_to_the_world_size(job, monkeypatch):
    monkeypatch.setenv("WORLD_SIZE", "3")
    with launch(job) as script:
        assert positions(*script, a_pass("a")) == [0, 0, 0, 1, 1, 1, 2]


def test_more_workers_than_its_schedule_is_for_may_share_a_pass(job):
    ready = threading.Barrier(3)

    def script(worker, _):
        model, optimizer = wrap(worker, norm=False, workers=2)
        ready.wait(60)
        seen = positions(model, optimizer, counter(optimizer), a_pass(items=60))
        return max(seen, default=0) < 6, position(optimizer)

    assert on_ranks(job, script, 3) == [(True, 6)] * 3


@pytest.mark.parametrize(
    ("fleet", "loop_options", "words"),
    [({"workers": 2}, {}, r"workers=\) 1"), ({}, {"accumulate": 2}, r"accumulate\) 5")],
)
def test_a_relaunch_that_would_count_otherwise_is_refused(job, fleet, loop_options, words):
    with launch(job) as script:
        positions(*script, a_pass(), kill_at(4))
    with launch(job, **fleet) as script, pytest.raises(paceline.InvalidArgument, match=words):
        positions(*script, a_pass(), **loop_options)
    with launch(job) as script:
        assert positions(*script, a_pass()) == [3, 4, 5, 6]


def test_a_pass_that_was_left_may_not_go_on_with_other_groups(job):
    with launch(job) as script:
        with contextlib.suppress(Killed):
            positions(*script, a_pass(), kill_at(3))
        with pytest.raises(paceline.InvalidArgument, match="began with"):
            positions(*script, a_pass(), accumulate=2)


def test_a_launch_that_fails_in_its_first_batch_fixes_no_settings(job):
    with launch(job, workers=2, clip_norm=1) as script:
        positions(*script, a_pass(), kill_at(1), accumulate=2)
    with launch(job) as script:
        assert positions(*script, a_pass()) == list(range(7))


def by_hand(optimizer):
    return lambda step: optimizer.param_groups[0].update(lr=0.1 / (step + 1))


def stepping(make, when=lambda _: True, *arguments):
    def prepare(optimizer):
        scheduler = make(optimizer)
        return lambda step: when(step) and scheduler.step(*arguments)

    return prepare


def warm_up_then_decay(optimizer):
    schedulers = lr.ConstantLR(optimizer, 1.0), lr.StepLR(optimizer, 9)
    return lambda step: schedulers[step > 2].step()


def slow_decay(optimizer):
    return lr.StepLR(optimizer, 99)


BREACHES = {
    "a rate from a count": (by_hand, "LambdaLR", 2),
    "each step": (stepping(slow_decay), "scheduler=it", 1),
    "every third step": (stepping(slow_decay, lambda step: step % 3 == 2), "LambdaLR", 3),
    "two schedulers": (warm_up_then_decay, "SequentialLR", 1),
    "a fractional epoch": (stepping(slow_decay, lambda _: True, 0.5), "LambdaLR", 1),
    "a plateau": (stepping(lr.ReduceLROnPlateau, lambda _: True, 1.0), "after the loop", 1),
    "an unknown scheduler": (stepping(Foreign), "scheduler=it", 2),
}


@pytest.mark.filterwarnings("ignore:The epoch parameter")
@pytest.mark.parametrize("name", BREACHES)
def test_any_other_change_of_rate_is_refused_before_a_step_uses_it(job, name):
    prepare, advice, steps = BREACHES[name]
    with paceline.connect(job, "w") as worker:
        model, optimizer = wrap(worker)
        after_step = prepare(optimizer)
        with pytest.raises(paceline.InvalidArgument, match=advice):  # noqa: PT012
            for step, _ in enumerate(optimizer.steps(a_pass())):
                assert optimizer.param_groups[0]["lr"] == 0.1
                loss_of(model, IDS).backward()
                optimizer.step()
                after_step(step)
    with paceline.connect(job, "w") as worker:
        model, optimizer = wrap(worker)
        prepare(optimizer)
        assert train_pass(model, optimizer, a_pass()) == list(range(5 * steps, 35))


@pytest.mark.parametrize("run", ["", "named"])
def test_a_script_that_lacked_its_scheduler_goes_on_once_it_gives_it(job, run):
    with launch(job, run=run) as script, pytest.raises(ValueError, match="scheduler=it"):
        positions(*script, a_pass(), scheduler=None)
    with launch(job, run=run) as script:
        assert positions(*script, a_pass()) == [1, 2, 3, 4, 5, 6]


def stepping_twice(scheduler):
    scheduler.step(), scheduler.step()


def stepping_and_halving(scheduler):
    scheduler.step()
    scheduler.optimizer.param_groups[0]["lr"] /= 2


@pytest.mark.filterwarnings("ignore:The epoch parameter")
@pytest.mark.parametrize("breach", [stepping_twice, stepping_and_halving, lambda it: it.step(0.5)])
def test_the_script_may_only_step_the_loops_scheduler_once(worker, breach):
    model, optimizer = wrap(worker)
    scheduler, seen = slow_decay(optimizer), []
    with pytest.raises(paceline.InvalidArgument, match="within a loop"):  # noqa: PT012
        for ids in after_steps(model, optimizer, scheduler=scheduler):
            seen.append(ids)
            breach(scheduler)
    assert len(seen) == 1


@pytest.mark.filterwarnings("ignore:Detected call of")
def test_a_schedulers_step_before_the_optimizers_is_refused(job, worker):
    model, optimizer = wrap(worker)
    scheduler = counter(optimizer)
    with pytest.raises(paceline.InvalidArgument, match="Put it after"):  # noqa: PT012
        for _ in before_steps(model, optimizer, scheduler=scheduler):
            scheduler.step()
    assert optimizer.ticket is None


@pytest.mark.parametrize("when", [lambda _: True, lambda _: False, lambda at: at % 3 == 1])
@pytest.mark.parametrize("kind", SCHEDULERS)
def test_the_script_may_step_its_scheduler_on_any_batch_of_a_group(worker, kind, when):
    _, plain = wrap(None)
    theirs, expected = SCHEDULERS[kind](plain), []
    for _ in range(4):
        expected += [plain.param_groups[0]["lr"]] * 2
        plain.step(), theirs.step()
    model, optimizer = wrap(worker)
    ours, seen = SCHEDULERS[kind](optimizer), []
    for at, _ in enumerate(after_steps(model, optimizer, accumulate=2, scheduler=ours)):
        seen.append(optimizer.param_groups[0]["lr"])
        if when(at):
            ours.step()
    assert seen == expected[:7]
    assert optimizer.param_groups[0]["lr"] == plain.param_groups[0]["lr"]


@pytest.mark.parametrize("is_left", [False, True])
def test_a_loop_that_only_scores_must_say_whether_it_moves_the_scheduler(worker, is_left):
    def score(**options):
        for _ in itertools.islice(optimizer.steps(BATCHES, **options), 3 if is_left else None):
            optimizer.skip()

    model = pt.convert(Model())
    scheduler = counter(inner := sgd(model))
    optimizer = pt.Optimizer(inner, model, worker, scheduler=scheduler)
    score(scheduler=[])
    assert position(optimizer) == 0
    score(scheduler=scheduler)
    train(model, optimizer)
    assert position(optimizer) == (10 if is_left else 14)
    with pytest.raises(paceline.InvalidArgument, match=r"scheduler=\[\]"):  # noqa: PT012
        score()
        train(model, optimizer)


def test_in_epochs_a_loop_moves_only_the_scheduler_that_it_is_given(job):
    def script(parts, at=lambda _: None):
        _, optimizer, scheduler = parts
        plateau, seen = lr.ReduceLROnPlateau(optimizer), []
        for epoch in optimizer.epochs("run", 3):
            batches = a_pass(f"epoch {epoch}", items=10)
            seen += positions(*parts, batches, at if epoch == 2 else int, scheduler=scheduler)
            plateau.step(1.0)
        return seen, plateau.num_bad_epochs

    with launch(job) as parts:
        script(parts, kill_at(2))
    with launch(job) as parts:
        assert script(parts) == ([5], 2)


def test_a_scheduler_for_each_epoch_is_refused_before_its_loop_trains(job):
    with launch(job) as (model, optimizer, _):
        with pytest.raises(paceline.InvalidArgument, match="SequentialLR"):  # noqa: PT012
            for day in optimizer.epochs("week", 3):
                positions(model, optimizer, counter(optimizer), a_pass(f"day {day}"))
        assert optimizer.ticket is None


@pytest.mark.parametrize("source", ["pass", "own"])
def test_a_warm_up_beside_a_plateau_survives_a_kill_in_any_place(job, source, tmp_path):
    def script(parts, at):
        model, optimizer, _ = parts
        warm_up, places = lr.LinearLR(optimizer, 0.1, total_iters=3), itertools.count(1)
        plateau = lr.ReduceLROnPlateau(optimizer, patience=0)
        for epoch in optimizer.epochs("run", 3):
            batches = a_pass(f"epoch {epoch}", items=10) if source == "pass" else Counting(2)
            positions(model, optimizer, warm_up, batches, lambda _: at(next(places)))
            plateau.step(1.0)
            at(next(places))
        return optimizer.param_groups[0]["lr"], warm_up.last_epoch

    paceline.checkpoint(tmp_path / "empty", job)
    for place in (2, 3, 5, 6):
        paceline.restore(tmp_path / "empty", job, replace=True)
        with launch(job) as parts:
            script(parts, kill_at(place))
        with launch(job) as parts:
            assert script(parts, int) == (pytest.approx(1e-6), 6)


def test_each_optimizer_may_have_its_own_scheduler(worker):
    model = pt.convert(Model())
    tower, rows = sgd(model.top), sgd(model.user)
    optimizer, decay = pt.Optimizer([tower, rows], model, worker, workers=2), counter(tower)
    for day in range(2):
        daily = counter(rows)
        for _ in optimizer.steps(a_pass(f"day {day}"), scheduler=[decay, daily]):
            loss_of(model, IDS).backward()
            optimizer.step()
            decay.step(), daily.step()
    assert (position(tower), position(rows)) == (8, 4)
    second = pt.Optimizer(sgd(model), model, worker, workers=2)
    assert positions(model, second, counter(second), a_pass("last", items=20)) == [0, 0, 1, 1]


def test_a_second_optimizers_scheduler_begins_after_the_firsts_own_batches(worker):
    model = pt.convert(Model())
    for _ in range(2):
        optimizer = pt.Optimizer(sgd(model), model, worker)
        assert positions(model, optimizer, counter(optimizer), BATCHES[:2]) == [0, 1]


def test_a_restart_between_uneven_epochs_keeps_the_schedules_place(job):
    def script(epochs, worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank, workers=2)
        scheduler, seen = counter(optimizer), []
        for _ in optimizer.epochs("run", epochs):
            seen += positions(model, optimizer, scheduler, Counting(3 - rank))
        return seen

    assert on_ranks(job, partial(script, 1)) == [[0, 1, 2], [0, 1]]
    assert on_ranks(job, partial(script, 2)) == [[3, 4, 5], [3, 4]]


def test_a_rollback_amid_a_step_takes_a_schedule_over_own_batches_back(job, tmp_path):
    with launch(job) as script:
        paceline.checkpoint(tmp_path / "saved", job)

        def roll_back(count):
            if count == 3:
                paceline.restore(tmp_path / "saved", job, replace=True)

        assert positions(*script, BATCHES[:4], roll_back) == [0, 1, 2, 0, 1, 2, 3]


def test_rows_with_their_own_optimizer_follow_their_groups_schedule(worker):
    model, theirs = pt.convert(Model(), optimizer=paceline.SGD(lr=0.3)), Model()
    rows = {"params": [theirs.user.weight, theirs.ad.weight], "lr": 0.3}
    plain = torch.optim.SGD([{"params": theirs.top.parameters()}, rows], 0.1)
    optimizer = pt.Optimizer(sgd(model.top), model, worker)
    for each, its in ((model, optimizer), (theirs, plain)):
        scheduler = lr.LinearLR(its, 0.1)
        for ids in loop(its, scheduler=scheduler):
            each.zero_grad()
            loss_of(each, ids).backward()
            its.step()
            scheduler.step()
    assert_job_has(worker.job, theirs)


def test_a_short_set_of_own_micro_batches_counts_as_a_step(job):
    with launch(job) as (model, optimizer, scheduler):
        for _ in range(3):
            for parts in optimizer.steps(
                BATCHES[:4], micro_batches=3, trim=False, scheduler=scheduler
            ):
                for ids in parts:
                    optimizer.backward(loss_of(model, ids), len(ids))
                optimizer.step()
                scheduler.step()
        assert position(optimizer) == 6


def test_a_scheduler_that_the_script_saves_and_loads_counts_no_step_twice(job, tmp_path):
    def at(count):
        if count == 4:
            torch.save(script[2].state_dict(), tmp_path / "scheduler")
        kill_at(6)(count)

    with launch(job) as script:
        positions(*script, a_pass("first", items=10))
        positions(*script, a_pass("second"), at)
    with launch(job) as script:
        script[2].load_state_dict(torch.load(tmp_path / "scheduler"))
        with pytest.raises(paceline.InvalidArgument, match="take that call out"):
            positions(*script, a_pass("first", items=10))
    with launch(job) as script:
        assert positions(*script, a_pass("first", items=10)) == []
        assert positions(*script, a_pass("second")) == [7, 8]


def adding_a_group(model, optimizer, _, kept):
    optimizer.add_param_group({"params": model.user.parameters()})


def stepping_one_from_the_first_epoch(model, optimizer, epoch, kept):
    kept += [] if kept else [slow_decay(optimizer)]
    train_pass(model, optimizer, a_pass(f"epoch {epoch}"))
    kept[0].step()


def naming_an_unknown_one_only_in_an_epoch(model, optimizer, epoch, kept):
    kept += [] if kept else [Foreign(optimizer)]
    train_pass(model, optimizer, a_pass(f"epoch {epoch}"), scheduler=kept[0])


@pytest.mark.parametrize(
    "body",
    [adding_a_group, stepping_one_from_the_first_epoch, naming_an_unknown_one_only_in_an_epoch],
)
def test_what_a_restart_would_lack_may_not_come_from_an_epoch(worker, body):
    (model, optimizer), kept = wrap(worker, lambda it: sgd(it.top)), []
    with pytest.raises(paceline.InvalidArgument, match=r"above epochs\(\)"):  # noqa: PT012
        for epoch in optimizer.epochs("run", 2):
            body(model, optimizer, epoch, kept)


def test_a_plateau_outside_epochs_may_not_judge_a_finished_pass_otherwise(job):
    def script(model, optimizer, _):
        plateau = lr.ReduceLROnPlateau(optimizer)
        for name in ("first", "second"):
            plateau.step(len(train_pass(model, optimizer, a_pass(name))))

    with launch(job) as parts:
        script(*parts)
    with launch(job) as parts, pytest.raises(paceline.InvalidArgument, match="best of scheduler"):
        script(*parts)


@pytest.mark.parametrize("first_day", [2, 3], ids=["left early", "ended"])
def test_a_schedule_over_files_begins_with_each_run(job, tmp_path, first_day):
    def day(name, at=int):
        if not (tmp_path / name).exists():
            (tmp_path / name).write_text("".join(f"{name} {i}\n" for i in range(12)))
            os.utime(tmp_path / name, (0, 0))
        with launch(job, run=name) as script:
            positions(*script, paceline.FilePass("files", tmp_path, 4, wait=0), at)

    for name, steps in (("monday.txt", first_day), ("tuesday.txt", 1)):
        day(name, kill_at(steps + 1))
    day("tuesday.txt")

    model = Model(norm=False)
    for steps in (first_day, 6 - first_day):
        plain = sgd(model)
        scheduler = counter(plain)
        for _ in range(steps):
            train(model, plain, [IDS])
            scheduler.step()
    assert_job_has(job, model)


def test_a_new_scheduler_amid_a_pass_is_refused(job):
    with launch(job) as (model, optimizer, scheduler):
        with contextlib.suppress(Killed):
            positions(model, optimizer, scheduler, a_pass(), kill_at(5))
        second = counter(optimizer)
        for _ in range(2):
            with pytest.raises(paceline.InvalidArgument, match="began with the schedulers"):
                positions(model, optimizer, second, a_pass())


def test_an_epoch_that_is_tried_again_goes_on_at_its_rate_and_its_clip(job):
    def script(parts, at):
        for epoch in parts[1].epochs("run", 2):
            seen = positions(*parts, a_pass(f"epoch {epoch}"), at, scheduler=parts[2])
            parts[1].clip_norm /= 2
        return seen

    with launch(job, clip_norm=1) as parts:
        with contextlib.suppress(Killed):
            script(parts, kill_at(4))
        assert script(parts, int) == list(range(7, 14))
    with launch(job, clip_norm=1) as parts:
        assert (list(parts[1].epochs("run", 2)), parts[1].clip_norm) == ([], 0.25)


@pytest.mark.parametrize("dies", ["before its push", "after its push"])
def test_a_skip_counts_once_if_its_worker_dies_in_it(job, monkeypatch, dies):
    def script(model, optimizer, scheduler, batches, skip):
        for items in loop(optimizer, batches, scheduler=scheduler):
            optimizer.zero_grad()
            if 10 in items:
                skip()
            else:
                loss_of(model, IDS[items]).backward()
                optimizer.step()
            scheduler.step()
        return position(optimizer)

    def push(*arguments, push=paceline.Step.push, **options):
        if dies == "after its push":
            push(*arguments, **options).wait()
        raise Killed

    def skip_and_die():
        with monkeypatch.context() as patch:
            patch.setattr(paceline.Step, "push", push)
            ours[1].skip()

    model, plain = wrap(None, norm=False)
    end = script(model, plain, counter(plain), torch.arange(35).split(5), int)
    monkeypatch.setattr(paceline.Worker, "live_workers", 2)
    with launch(job) as ours:
        script(*ours, a_pass(), skip_and_die)
    with launch(job) as ours:
        assert script(*ours, a_pass(), ours[1].skip) == end
    assert_job_has(job, model)


def test_the_count_of_a_skip_has_no_part_in_the_other_ranks_mean(job):
    ready = threading.Barrier(2)

    def script(worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank, workers=2)
        scheduler = counter(optimizer)
        if worker:
            ready.wait(60)
        for index, ids in enumerate(loop(optimizer, scheduler=scheduler)):
            optimizer.zero_grad()
            if rank == 0 and index != 3:
                backward(optimizer, loss_of(model, ids), len(ids))
                optimizer.step()
            elif worker:
                optimizer.skip()
            scheduler.step()
        return model, position(optimizer)

    model, end = script(None, 0)
    assert [at for _, at in on_ranks(job, script)] == [end, end]
    assert_job_has(job, model)
