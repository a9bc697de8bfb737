"""Rule 4: a loop puts its scheduler at the batches trained, and nothing else changes the rate."""

import contextlib
import io
import itertools
import os
import threading

import pytest
import torch
from loop_support import (
    BATCHES,
    IDS,
    Model,
    a_pass,
    assert_job_has,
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
    for _ in optimizer.steps(batches, **options):
        seen.append(position(optimizer))
        loss_of(model, IDS).backward()
        at(len(seen))
        optimizer.step()
        if len(seen) % options.get("accumulate", 1) == 0:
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
        told = {"scheduler": scheduler} if kind == "foreign" else {}
        for name in ("first", "second"):
            for items in (
                optimizer.steps(a_pass(name), **told) if worker else torch.arange(35).split(5)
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
    for index, _ in enumerate(optimizer.steps(a_pass())):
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


@pytest.mark.parametrize("steps_on_the_rest", [False, True])
def test_a_short_group_counts_once_and_the_groups_may_change(job, steps_on_the_rest):
    with launch(job) as script:
        assert positions(*script, a_pass("a"), accumulate=3) == [0, 0, 0, 1, 1, 1, 2]
        if steps_on_the_rest:
            script[1].step()
            script[2].step()
        assert positions(*script, iter(BATCHES), accumulate=4) == [3] * 4 + [4] * 3
        assert positions(*script, a_pass("b", 15, drop_last=True)) == [5, 6]
        assert position(script[1]) == 7


@pytest.mark.parametrize("source", [BATCHES, a_pass()])
def test_a_loop_that_is_left_counts_its_last_step(worker, source):
    model, optimizer = wrap(worker)
    scheduler = counter(optimizer)
    for _ in range(2):
        for _ in itertools.islice(optimizer.steps(source), 3):
            loss_of(model, IDS).backward()
            optimizer.step()
            scheduler.step()
    assert position(optimizer) == 6


def test_between_loops_a_scheduler_is_the_scripts(job):
    with launch(job) as (model, optimizer, scheduler):
        first = scheduler.state_dict()
        positions(model, optimizer, scheduler, a_pass("a", items=10))
        scheduler.step()
        assert positions(model, optimizer, scheduler, a_pass("b", items=10)) == [3, 4]
        scheduler.load_state_dict(first)
        scheduler.step()
        assert positions(model, optimizer, scheduler, a_pass("c", items=10)) == [1, 2]
        assert positions(model, optimizer, counter(optimizer), BATCHES[:2]) == [0, 1]
        optimizer.param_groups[0]["lr"] = 0.05
        train_pass(model, optimizer, a_pass("d"), scheduler=[])
        assert optimizer.param_groups[0]["lr"] == 0.05


def test_a_restart_goes_on_in_its_pass_and_another_day_starts_afresh(job):
    with launch(job) as script:
        positions(*script, a_pass("one step", items=5))
        positions(*script, a_pass("monday"), kill_at(2))
    with launch(job) as script:
        assert positions(*script, a_pass("one step", items=5)) == []
        assert positions(*script, a_pass("monday")) == [2, 3, 4, 5, 6, 7]
    with launch(job) as script:
        assert positions(*script, a_pass("tuesday", items=10)) == [0, 1]
    for _ in range(2):
        with launch(job) as script:
            assert positions(*script, BATCHES[:2]) == [0, 1]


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
    with launch(job, schedule="run") as script:
        positions(*script, files, kill_at(4))
    with launch(job, schedule="run") as script:
        assert positions(*script, files) == [3, 4, 5, 6, 7]
    with launch(job, schedule="run") as script:
        assert (positions(*script, files), position(script[1])) == ([], 8)


def test_a_named_schedule_goes_on_across_scripts(job, tmp_path):
    with launch(job, schedule="january") as script:
        positions(*script, a_pass("monday"), kill_at(5), accumulate=3)
    with launch(job, schedule="january") as script:
        assert positions(*script, a_pass("monday"), accumulate=3) == [1, 1, 1, 2]
        paceline.checkpoint(tmp_path / "saved", job)
    with launch(job, schedule="january") as script:
        assert positions(*script, BATCHES[:2]) == [3, 4]
        assert positions(*script, a_pass("tuesday", items=10)) == [5, 6]
        with pytest.raises(paceline.InvalidArgument, match="schedule='day 2'"):
            positions(*script[:2], counter(script[1]), BATCHES)
    with launch(job, schedule="february") as script:
        assert positions(*script, BATCHES[:2]) == [0, 1]
    paceline.restore(tmp_path / "saved", job, replace=True)
    paceline.set_mode("async", job)
    with launch(job, schedule="january") as script:
        assert (positions(*script, a_pass("monday")), position(script[1])) == ([], 3)
        assert positions(*script, a_pass("wednesday")) == list(range(3, 10))


def test_a_schedule_with_cursors_needs_a_name(job):
    def script(model, optimizer, scheduler, last):
        seen = []
        for at in optimizer.steps(range(int(optimizer.worker.cursor or 0), last)):
            seen.append(position(optimizer))
            loss_of(model, IDS).backward()
            if at == 2:
                optimizer.skip(cursor=b"3")
                continue
            optimizer.step(cursor=b"%d" % (at + 1))
            scheduler.step()
        return seen

    with launch(job) as parts, pytest.raises(paceline.InvalidArgument, match="schedule="):
        script(*parts, 3)
    for last, wanted in ((3, [0, 1, 2]), (5, [3, 4])):
        with launch(job, schedule="run") as parts:
            assert script(*parts, last) == wanted


@pytest.mark.parametrize("schedule", [None, "named"])
def test_ranks_keep_to_ddp_though_one_has_no_batch_or_skips(job, schedule):
    barrier = threading.Barrier(3)

    def script(worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank, workers=3, schedule=schedule)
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


def test_workers_defaults_to_the_world_size_and_then_to_min_workers(job, monkeypatch):
    monkeypatch.setenv("WORLD_SIZE", "3")
    with launch(job) as script:
        assert positions(*script, a_pass("a")) == [0, 0, 0, 1, 1, 1, 2]
    monkeypatch.delenv("WORLD_SIZE")
    monkeypatch.setattr(paceline.Worker, "min_workers", 4)
    with launch(job) as script:
        assert positions(*script, a_pass("b")) == [0, 0, 0, 0, 1, 1, 1]


def test_a_pass_with_more_workers_than_its_schedule_is_for_is_refused(job, monkeypatch):
    progress = paceline.Step.pass_progress
    monkeypatch.setattr(paceline.Step, "pass_progress", lambda it: progress(it)._replace(workers=2))
    with launch(job) as script, pytest.raises(paceline.InvalidArgument, match="workers=2"):
        positions(*script, a_pass())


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
    "by epoch": (stepping(slow_decay, lambda _: False), r"scheduler=\[\]", 1),
    "every third step": (stepping(slow_decay, lambda step: step % 3 == 0), "LambdaLR", 2),
    "a warm-up that stops": (stepping(slow_decay, lambda step: step < 4), "scheduler=it", 5),
    "two schedulers": (warm_up_then_decay, "SequentialLR", 1),
    "a fractional epoch": (stepping(slow_decay, lambda _: True, 0.5), "LambdaLR", 1),
    "a plateau": (stepping(lr.ReduceLROnPlateau, lambda _: True, 1.0), "shorter", 1),
    "an unknown scheduler": (stepping(Foreign), "scheduler=it", 2),
}


@pytest.mark.parametrize("name", BREACHES)
def test_any_other_change_of_rate_is_refused_before_a_step_uses_it(worker, name):
    prepare, advice, steps = BREACHES[name]
    model, optimizer = wrap(worker)
    after_step = prepare(optimizer)
    with pytest.raises(paceline.InvalidArgument, match=advice):  # noqa: PT012
        for step, _ in enumerate(optimizer.steps(a_pass())):
            assert optimizer.param_groups[0]["lr"] == 0.1
            loss_of(model, IDS).backward()
            optimizer.step()
            after_step(step)
    assert train_pass(model, optimizer, a_pass(), scheduler=[]) == list(range(5 * steps, 35))


def test_a_scheduler_that_is_sized_in_batches_of_a_group_is_refused(worker):
    model, optimizer = wrap(worker)
    scheduler = counter(optimizer)
    with pytest.raises(paceline.InvalidArgument, match="2 times in one step"):  # noqa: PT012
        for index, _ in enumerate(optimizer.steps(BATCHES, accumulate=2)):
            loss_of(model, IDS).backward()
            if index % 2:
                optimizer.step()
            scheduler.step()


def test_in_epochs_a_loop_moves_only_the_scheduler_that_it_is_given(job):
    def script(parts, at=lambda _: None):
        _, optimizer, scheduler = parts
        plateau, seen = lr.ReduceLROnPlateau(optimizer), []
        for epoch in optimizer.epochs("run", 3):
            batches = a_pass(f"epoch {epoch}", items=10)
            seen += positions(*parts, batches, at if epoch == 2 else int, scheduler=scheduler)
            plateau.step(1.0)
        return seen, plateau.num_bad_epochs

    with launch(job) as parts, pytest.raises(paceline.InvalidArgument, match="scheduler=it"):  # noqa: PT012
        for _ in parts[1].epochs("refused", 1):
            positions(*parts, BATCHES)
    with launch(job) as parts:
        script(parts, kill_at(2))
    with launch(job) as parts:
        assert script(parts) == ([5], 2)


def test_a_scheduler_for_each_epoch_goes_on_after_a_restart(job):
    def script(model, optimizer, _, at):
        seen = []
        for day in optimizer.epochs("week", 3):
            daily = counter(optimizer)
            batches = a_pass(f"day {day}", items=15)
            seen += positions(model, optimizer, daily, batches, at if day else int, scheduler=daily)
        return seen

    with launch(job) as parts:
        script(*parts, kill_at(2))
    with launch(job) as parts:
        assert script(*parts, int) == [1, 2, 0, 1, 2]


@pytest.mark.parametrize("source", ["pass", "own"])
def test_a_warm_up_beside_a_plateau_survives_a_kill_in_any_place(job, source, tmp_path):
    def script(parts, at):
        model, optimizer, _ = parts
        warm_up, places = lr.LinearLR(optimizer, 0.1, total_iters=3), itertools.count(1)
        plateau = lr.ReduceLROnPlateau(optimizer, patience=0)
        for epoch in optimizer.epochs("run", 3):
            batches = a_pass(f"epoch {epoch}", items=10) if source == "pass" else BATCHES[:2]
            positions(
                model, optimizer, warm_up, batches, lambda _: at(next(places)), scheduler=warm_up
            )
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


def test_each_optimizers_newest_scheduler_follows_the_data(worker):
    model = pt.convert(Model())
    tower, rows = sgd(model.top), sgd(model.user)
    optimizer, decay = pt.Optimizer([tower, rows], model, worker, workers=2), counter(tower)
    for day in range(2):
        daily = counter(rows)
        for _ in optimizer.steps(a_pass(f"day {day}")):
            loss_of(model, IDS).backward()
            optimizer.step()
            decay.step(), daily.step()
    assert (position(tower), position(rows)) == (8, 4)
    second = pt.Optimizer(sgd(model), model, worker)
    assert positions(model, second, counter(second), BATCHES[:2]) == [0, 1]


def test_a_rollback_amid_a_step_may_take_a_named_schedule_away(job, tmp_path):
    with launch(job, schedule="run") as script:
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
    for each, its, batches in (
        (model, optimizer, optimizer.steps(BATCHES)),
        (theirs, plain, BATCHES),
    ):
        scheduler = lr.LinearLR(its, 0.1)
        for ids in batches:
            each.zero_grad()
            loss_of(each, ids).backward()
            its.step()
            scheduler.step()
    assert_job_has(worker.job, theirs)


def test_a_named_schedule_counts_a_short_set_of_own_micro_batches_as_a_step(job):
    with launch(job, schedule="run") as (model, optimizer, scheduler):
        for _ in range(3):
            for parts in optimizer.steps(BATCHES[:4], micro_batches=3, trim=False):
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
        assert positions(*script, a_pass("first", items=10)) == []
        assert positions(*script, a_pass("second")) == [7, 8]


@pytest.mark.parametrize("ahead", [1, 3, 20])
def test_a_loaded_scheduler_that_is_ahead_repeats_its_rates_or_is_refused(job, tmp_path, ahead):
    paceline.checkpoint(tmp_path / "empty", job)
    with launch(job) as first:
        positions(*first, a_pass("all", 1), kill_at(ahead + 1))
    paceline.restore(tmp_path / "empty", job, replace=True)
    with launch(job) as script:
        script[2].load_state_dict(first[2].state_dict())
        script[1].param_groups[0]["lr"] = first[1].param_groups[0]["lr"]
        refused = pytest.raises(paceline.InvalidArgument, match="do not load")
        with refused if ahead == 20 else contextlib.nullcontext():
            assert positions(*script, a_pass("all", 1)) == list(range(35))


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


def test_a_plateau_outside_epochs_may_not_judge_a_pass_that_is_finished(job):
    def script(model, optimizer, _):
        plateau = lr.ReduceLROnPlateau(optimizer)
        for name in ("first", "second"):
            train_pass(model, optimizer, a_pass(name), scheduler=[])
            plateau.step(1.0)

    with launch(job) as parts:
        script(*parts)
    with launch(job) as parts, pytest.raises(paceline.InvalidArgument, match=r"epochs\(\)"):
        script(*parts)


@pytest.mark.parametrize("first_day", [2, 3], ids=["left early", "ended"])
def test_a_schedule_over_files_needs_a_name_to_tell_a_day_from_a_restart(job, tmp_path, first_day):
    def day(name, at=int, **options):
        (tmp_path / name).write_text("".join(f"{name} {i}\n" for i in range(12)))
        os.utime(tmp_path / name, (0, 0))
        with launch(job, **options) as script:
            positions(*script, paceline.FilePass("files", tmp_path, 4, wait=0), at)

    for name, steps in (("monday.txt", first_day), ("tuesday.txt", 1)):
        with pytest.raises(paceline.InvalidArgument, match="schedule="):
            day(name)
        day(name, kill_at(steps + 1), schedule=name)
    day("tuesday.txt", schedule="tuesday.txt")

    model = Model(norm=False)
    for steps in (first_day, 6 - first_day):
        plain = sgd(model)
        scheduler = counter(plain)
        for _ in range(steps):
            train(model, plain, [IDS])
            scheduler.step()
    assert_job_has(job, model)


def test_a_new_scheduler_amid_a_pass_needs_a_name(job):
    with launch(job) as (model, optimizer, scheduler):
        with contextlib.suppress(Killed):
            positions(model, optimizer, scheduler, a_pass(), kill_at(5))
        second = counter(optimizer)
        for _ in range(2):
            with pytest.raises(paceline.InvalidArgument, match="schedule="):
                positions(model, optimizer, second, a_pass())
        assert positions(model, optimizer, second, a_pass(), schedule="second") == [0, 1, 2]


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
def test_a_named_schedule_counts_a_skip_once_if_its_worker_dies_in_it(job, monkeypatch, dies):
    def script(model, optimizer, scheduler, batches, skip):
        for items in loop(optimizer, batches):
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
    with launch(job, schedule="run") as ours:
        script(*ours, a_pass(), skip_and_die)
    with launch(job, schedule="run") as ours:
        assert script(*ours, a_pass(), ours[1].skip) == end
    assert_job_has(job, model)


def test_the_count_of_a_skip_has_no_part_in_the_other_ranks_mean(job):
    ready = threading.Barrier(2)

    def script(worker, rank):
        model, optimizer = wrap(worker, norm=False, rank=rank, workers=2, schedule="run")
        scheduler = counter(optimizer)
        if worker:
            ready.wait(60)
        for index, ids in enumerate(loop(optimizer)):
            optimizer.zero_grad()
            if rank == 0 and index != 3:
                loss_of(model, ids).backward()
                optimizer.step()
            elif worker:
                optimizer.skip()
            scheduler.step()
        return model, position(optimizer)

    model, end = script(None, 0)
    assert [at for _, at in on_ranks(job, script)] == [end, end]
    assert_job_has(job, model)
