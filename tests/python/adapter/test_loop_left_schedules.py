"""A step that a loop has counted, and that comes again, has the rate that it had."""

from contextlib import nullcontext

import pytest
import torch
from loop_support import command
from state_support import Tally, in_job, items, launch
from torch.optim.lr_scheduler import ExponentialLR

import paceline
import paceline.torch as pt


@pytest.mark.parametrize("launches", [[2], [1, 1]])
def test_a_step_that_is_dropped_before_a_break_comes_again_at_its_rate(job, launches):
    rates = []
    for loops in launches:
        is_left_dropped = loops == 1 and not rates
        closing = pytest.raises(paceline.StepDropped) if is_left_dropped else nullcontext()
        with closing, launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            for _ in range(loops):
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


@pytest.mark.parametrize("launches", [[3], [1, 2, 3]])
@pytest.mark.parametrize("dropped", [[0], [0, 1, 3]])
def test_a_dropped_step_comes_again_before_a_verdict_changes_the_rate(job, launches, dropped):
    steps = []
    for epochs in launches:
        with launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            for _ in optimizer.epochs("run", epochs):
                for batch in optimizer.steps(items("all"), scheduler=scheduler, limit=1):
                    model(batch).backward()
                    if len(steps) in dropped:
                        command(job, "evict", "w")
                    steps.append((batch[0] // 2, optimizer.param_groups[0]["lr"]))
                    optimizer.step()
                optimizer.param_groups[0]["lr"] *= 0.75
    expected = [(at, 0.375**at) for at in range(3)]
    assert (sorted(set(steps)), len(steps)) == (expected, 3 + len(dropped))
    assert in_job(job, "steps") == [sum(dict(expected).values())]


def halving(model, optimizer):
    optimizer.param_groups[0]["lr"] /= 2


def adding_a_group(model, optimizer):
    optimizer.add_param_group({"params": model.rows.parameters(), "lr": 4})


@pytest.mark.parametrize(
    ("change", "words"), [(halving, "within a loop"), (adding_a_group, "between loops")]
)
def test_a_pass_that_was_left_goes_on_only_with_its_rates(job, worker, change, words):
    model = pt.convert(Tally())
    optimizer = pt.Optimizer(torch.optim.SGD([model.steps], 1.0), model, worker)
    scheduler = ExponentialLR(optimizer, 0.5)
    for batch in optimizer.steps(items("all"), scheduler=scheduler):
        model(batch).backward()
        optimizer.step()
        break
    change(model, optimizer)
    with pytest.raises(paceline.InvalidArgument, match=words):
        next(iter(optimizer.steps(items("all"), scheduler=scheduler)))


def test_a_group_that_a_loop_adds_keeps_its_rate_there(job, worker):
    model = pt.convert(Tally())
    optimizer = pt.Optimizer(torch.optim.SGD([model.steps], 1.0), model, worker)
    with pytest.raises(paceline.InvalidArgument, match="within a loop"):  # noqa: PT012
        for at, batch in enumerate(optimizer.steps(items("all"))):
            if at == 1:
                adding_a_group(model, optimizer)
            optimizer.param_groups[-1]["lr"] /= 2 if at == 2 else 1
            model(batch).backward()
            optimizer.step()
    optimizer.ticket.wait()
    assert in_job(job, "steps") == [2]


def test_without_restarts_a_loop_that_was_left_may_go_on_at_another_rate(job):
    with launch(job, resume=False) as (model, optimizer):
        scheduler = ExponentialLR(optimizer, 0.5)
        for _ in range(3):
            for batch in optimizer.steps(items("all"), scheduler=scheduler):
                model(batch).backward()
                optimizer.step()
                break
            halving(model, optimizer)
    assert in_job(job, "steps") == [1 + 0.25 + 0.0625]
