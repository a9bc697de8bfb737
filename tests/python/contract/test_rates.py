"""In a loop, only scheduler= changes the rate."""

import time
from functools import partial
from pathlib import Path

import pytest
from torch.optim import lr_scheduler as rates

import paceline
from contract import toy
from contract.launches import Refused, assert_same, in_pytorch
from contract.toy import BATCH, ITEMS


def scheduled(make_scheduler, is_plain=False, lr=0.05, **options):
    model = toy.make_model(is_plain)
    scheduler = make_scheduler(inner := toy.sgd(model, lr))
    return model, toy.wrap(inner, model, is_plain, scheduler=scheduler, **options), scheduler


def accumulate_and_step_the_scheduler(is_plain=False):
    model, optimizer, scheduler = scheduled(lambda it: rates.ExponentialLR(it, 0.8), is_plain)
    for at, items in enumerate(toy.steps(optimizer, toy.a_pass("train"), accumulate=2), 1):
        (toy.loss_of(model, items) / 2).backward()
        if at % 2 == 0 or not is_plain:  # The port deletes this `if`.
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
    return toy.weights(model)


def test_the_script_may_step_its_scheduler_on_every_batch_of_a_group(job):
    script = accumulate_and_step_the_scheduler
    assert_same(job.run(script), in_pytorch(script, True))


def step_through_a_bound_method():
    model, optimizer = toy.set_up()
    scheduler = rates.ExponentialLR(optimizer, 0.5)
    advance, seen = scheduler.step, []
    for items in optimizer.steps(toy.a_pass("train"), scheduler=scheduler):
        seen.append(optimizer.param_groups[0]["lr"])
        toy.step(model, optimizer, items)
        advance()
    return seen


def test_a_bound_step_of_the_loops_scheduler_adds_nothing(job):
    assert job.run(step_through_a_bound_method) == [0.05 * 0.5**it for it in range(8)]


def step_the_loops_scheduler_by_epoch():
    model, optimizer, scheduler = scheduled(lambda it: rates.StepLR(it, 2, 0.5))
    for _ in optimizer.epochs("train", 4):
        toy.train(model, optimizer, toy.loader(), shared=True)
        scheduler.step()


def test_a_scheduler_of_epochs_is_refused_as_the_loops(job):
    with pytest.raises(Refused, match="scheduler"):
        job.run(step_the_loops_scheduler_by_epoch)


def fall_to_zero(optimizer):
    return rates.LinearLR(optimizer, 1, 0, total_iters=ITEMS // BATCH)


def train_the_days_files(day):
    Path("clicks").mkdir(exist_ok=True)
    toy.write_items(f"clicks/{day}.parquet", day * ITEMS, day * ITEMS + ITEMS)
    model, optimizer, scheduler = scheduled(fall_to_zero, run=f"day {day}")
    with optimizer.worker:
        for batch in optimizer.steps(paceline.FilePass("clicks", "clicks", BATCH)):
            toy.step(model, optimizer, batch["item"].to_pylist())
            scheduler.step()
        return toy.weights(model)


def train_both_days():
    model = toy.Model()
    for day in 0, 1:
        scheduler = fall_to_zero(optimizer := toy.sgd(model))
        for items in toy.loader(day * ITEMS, day * ITEMS + ITEMS):
            toy.step(model, optimizer, items)
            scheduler.step()
    return toy.weights(model)


def test_each_days_schedule_over_one_pass_of_files_begins_afresh(job):
    job.run(train_the_days_files, 0)
    assert_same(job.run(train_the_days_files, 1), in_pytorch(train_both_days))


def share_a_schedule_for_two():
    decay = partial(rates.LinearLR, start_factor=1, end_factor=0.1, total_iters=60)
    model, optimizer, _ = scheduled(decay, lr=0.01, workers=2)
    with optimizer.worker:
        for _ in optimizer.epochs("train", 1):
            for items in optimizer.steps(toy.loader(0, 960), shared=True):
                toy.note(toy.own_rank(), *items)
                if optimizer.clock > 4 and not Path("third").exists():
                    time.sleep(1)  # Some of the pass is left for it.
                if toy.own_rank() == 2:
                    Path("third").touch()
                toy.step(model, optimizer, items)
        return round(optimizer.param_groups[0]["lr"], 6)


def test_a_third_worker_may_join_a_schedule_for_two(new_job):
    job = new_job(min_workers=2)

    def start(rank):
        return job.start(share_a_schedule_for_two, environment={"RANK": str(rank)})

    launches = [start(0), start(1)]
    while len(job.notes()) < 10 and all(it.process.is_alive() for it in launches):
        time.sleep(0.05)
    assert [it.result() for it in [*launches, start(2)]] == [0.001] * 3
    assert {item for _, *items in job.notes() for item in items} == set(range(960))
    assert {rank for rank, *_ in job.notes()} == {0, 1, 2}


def train_epochs(count, lr=0.1, peak=1, clip_norm=None):
    model = toy.make_model()
    inner = toy.sgd(model, lr)
    cycle = rates.CyclicLR(inner, lr, peak, cycle_momentum=False)
    optimizer = toy.wrap(inner, model, clip_norm=clip_norm, scheduler=cycle)
    with optimizer.worker:
        for epoch in optimizer.epochs("train", count):
            toy.train(model, optimizer, toy.a_pass(f"epoch {epoch}"))


@pytest.mark.parametrize("change", [{"lr": 0.05}, {"peak": 0.5}, {"clip_norm": 1.0}], ids=str)
def test_a_relaunch_with_other_settings_is_refused(job, change):
    job.run(train_epochs, 1)
    with pytest.raises(Refused, match="began with"):
        job.run(train_epochs, 2, **change)
    job.run(train_epochs, 2)


def train_a_pass(name, lr, **options):
    model = toy.make_model()
    optimizer = toy.wrap(toy.sgd(model, lr), model, **options)
    with optimizer.worker:
        toy.train(model, optimizer, toy.a_pass(name))


@pytest.mark.parametrize("is_in_force", [False, True])
def test_a_new_rate_that_the_operators_would_replace_is_refused(job, is_in_force):
    job.run(train_a_pass, "first", 0.1)
    job.command("lr", "0.01")
    if is_in_force:
        job.run(train_a_pass, "second", 0.1)
    with pytest.raises(Refused, match="paceline lr"):
        job.run(train_a_pass, "third", 0.05, run="next")
