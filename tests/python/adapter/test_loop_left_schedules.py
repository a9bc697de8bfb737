"""A step that a loop has counted, and that comes again, has the rate that it had."""

from functools import partial

import pytest
import torch
from loop_support import command
from state_support import Tally, in_job, items, launch, on_ranks, share_of
from torch.optim.lr_scheduler import ExponentialLR

import paceline.torch as pt


@pytest.mark.parametrize("launches", [[2], [1, 2]])
def test_a_step_that_is_dropped_before_a_break_comes_again_at_its_rate(job, launches):
    rates = []
    for epochs in launches:
        with launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            for _ in optimizer.epochs("run", epochs):
                for batch in optimizer.steps(items("all"), scheduler=scheduler):
                    rates.append(optimizer.param_groups[0]["lr"])
                    model(batch).backward()
                    if len(rates) == 2:
                        command(job, "evict", "w")
                    optimizer.step()
                    if len(rates) % 2 == 0:
                        break
    assert rates == [1, 0.5, 0.5, 0.25]
    assert in_job(job, "steps") == [1 + 0.5 + 0.25]


@pytest.mark.parametrize("launches", [[4], [1, 2, 4]])
@pytest.mark.parametrize(
    ("dropped", "expected"),
    [
        ([0], [(0, 1), (0, 1), (1, 0.5 * 0.75**2), (2, 0.25 * 0.75**3)]),
        ([0, 1], [(0, 1), (0, 1), (0, 1), (1, 0.5 * 0.75**3)]),
    ],
)
def test_a_dropped_step_is_taken_back_after_a_change_of_the_rate(job, launches, dropped, expected):
    steps = []
    for epochs in launches:
        with launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            for epoch in optimizer.epochs("run", epochs):
                for batch in optimizer.steps(items("all"), scheduler=scheduler):
                    steps.append((batch[0] // 2, optimizer.param_groups[0]["lr"]))
                    model(batch).backward()
                    if epoch in dropped:
                        command(job, "evict", "w")
                    optimizer.step()
                    break
                optimizer.param_groups[0]["lr"] *= 0.75
    assert steps == expected
    assert in_job(job, "steps") == [sum(dict(expected).values())]


@pytest.mark.parametrize("launches", [[4], [1, 2, 4]])
@pytest.mark.parametrize("other", ["pass", "own batches"])
def test_a_dropped_step_has_its_rate_after_another_loop(job, launches, other):
    rates = []
    for epochs in launches:
        with launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            for epoch in optimizer.epochs("run", epochs):
                sources = items("first"), items("second") if other == "pass" else share_of(0)
                for batch in optimizer.steps(sources[epoch == 1], scheduler=scheduler):
                    rates.append(optimizer.param_groups[0]["lr"])
                    model(batch).backward()
                    if epoch == 0:
                        command(job, "evict", "w")
                    optimizer.step()
                    break
    assert rates == [1, 0.5, 1, 0.25]
    assert in_job(job, "steps") == [1 + 0.5 + 0.25]


@pytest.mark.parametrize("schedule", [None, "run"])
def test_a_dropped_step_has_its_rate_after_a_group_is_added(job, worker, schedule):
    model, rates = pt.convert(Tally()), []
    optimizer = pt.Optimizer(torch.optim.SGD([model.steps], 1.0), model, worker, schedule=schedule)
    scheduler = ExponentialLR(optimizer, 0.5)
    for loop in range(3):
        for batch in optimizer.steps(items("all"), scheduler=scheduler):
            rates.append([group["lr"] for group in optimizer.param_groups])
            model(batch).backward()
            if loop == 0:
                command(job, "evict", "w")
            optimizer.step()
            break
        if loop == 0:
            optimizer.add_param_group({"params": model.rows.parameters(), "lr": 4})
    assert rates == [[1], [1, 4], [0.5, 4]]


@pytest.mark.parametrize("breaks", [False, True])
def test_a_restart_between_uneven_epochs_keeps_the_schedules_place(job, breaks):
    def script(epochs, model, optimizer, rank):
        scheduler, places = ExponentialLR(optimizer, 0.5), []
        batches = share_of(rank)[rank:]
        for _ in optimizer.epochs("run", epochs):
            for batch in optimizer.steps(batches, scheduler=scheduler, schedule="run"):
                places.append(scheduler.last_epoch)
                model(batch).backward()
                optimizer.step()
                if breaks and batch is batches[-1]:
                    break
        return places[0]

    on_ranks(job, partial(script, 1), workers=2)
    assert min(on_ranks(job, partial(script, 2), workers=2)) == 5 // 2
