"""A step's rate is its group's, times the operator's over the named one if that is the later."""

import copy
import itertools
import random
import sys
import tarfile
from dataclasses import dataclass, field
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler

import paceline
import paceline.torch as pt

FORMATS = Path(__file__).parents[2] / "formats"
sys.path.append(str(FORMATS))

import rates_story  # noqa: E402

RATES = [1.0, 0.5, 0.125, 0.0625, 0.03125]
DECAYS = [
    None,
    lambda optimizer: lr_scheduler.ExponentialLR(optimizer, 0.9),
    lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: 0.9**step),
]


def weight_in(job):
    return paceline.observe(job).read({"weight": None})["weight"].item()


def moves(job, model, optimizer, batches, **options):
    """Yields each batch, and how far its step has moved a weight whose gradient is 1."""
    for batch in optimizer.steps(batches, **options):
        before = model.weight.item()
        model.weight.sum().backward()
        optimizer.step()
        optimizer.ticket.wait()
        yield batch, before - weight_in(job)


def wrap(worker, lr):
    model = nn.Linear(1, 1, bias=False)
    return model, pt.Optimizer(torch.optim.SGD(model.parameters(), lr=lr), model, worker)


@dataclass
class Job:
    """The model: `paceline lr` replaces every rate that the job has heard of."""

    rates: dict = field(default_factory=dict)

    def name(self, rate):
        return self.rates.setdefault(rate, rate)

    def set_lr(self, rate):
        self.rates = dict.fromkeys([*self.rates, rate], rate)


@pytest.mark.parametrize("seed", range(6))
def test_rates_follow_the_model_through_restarts_rollbacks_and_changes(job, tmp_path, seed):
    draw, expected, saved = random.Random(seed), Job(), []
    for launch in range(6):
        named, decay = draw.choice(RATES), draw.choice(DECAYS)
        with paceline.connect(job, "w") as worker:
            model, optimizer = wrap(worker, named)
            batches = paceline.Pass(f"launch {launch}", 100, 1)
            steps = moves(job, model, optimizer, batches, scheduler=decay and decay(optimizer))
            for turn in range(5):
                event = turn and draw.choice(["lr", "checkpoint", "rollback"])
                if event == "lr":
                    paceline.set_lr(rate := draw.choice(RATES), job)
                    expected.set_lr(rate)
                elif event == "rollback" and saved:
                    path, then = draw.choice(saved)
                    paceline.restore(path, job, replace=True)
                    expected = copy.deepcopy(then)
                elif event:
                    paceline.checkpoint(path := tmp_path / f"{len(saved)}", job)
                    saved.append((path, copy.deepcopy(expected)))
                *_, (batch, move) = itertools.islice(steps, 3)  # The third is past any boundary.
                factor = 0.9 ** batch[0] if decay else 1
                assert move == pytest.approx(expected.name(named) * factor, abs=1e-4)
            steps.close()


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0", None])
@pytest.mark.parametrize("story", rates_story.STORIES)
def test_a_stored_job_goes_on_at_its_rate(job, tmp_path, release, story):
    if release:
        with tarfile.open(FORMATS / f"rates-{release}.tar.xz") as tar:
            tar.extractall(tmp_path, filter="data")
        paceline.restore(tmp_path / story, job)
    else:
        rates_story.begin(job, story, tmp_path)
    _, first, later, decay, rate = rates_story.STORIES[story]
    script = {"lr": later or first, "decay": decay, "own_file": tmp_path / f"{story}.pt"}
    seen = rates_story.launch(job, **script, crashes_in=3) + rates_story.launch(job, **script)
    assert seen == pytest.approx([rate] * 2 + [rate / 2 if decay else rate] * 2, abs=1e-5)


def test_the_operator_can_go_back_to_the_declared_rate(job):
    rates_story.launch(job, 0.125, name="day 1")
    assert rates_story.launch(job, 0.5, name="day 2") == pytest.approx([0.5] * 8, abs=1e-5)
    paceline.set_lr(0.125, job)
    assert rates_story.launch(job, 0.5, name="day 3") == pytest.approx([0.125] * 8, abs=1e-5)


def test_a_script_may_name_a_rate_of_the_operators_that_no_worker_has_seen(job):
    rates_story.launch(job, 1.0, name="day 1")
    paceline.set_lr(0.5, job)
    paceline.set_lr(0.125, job)
    assert rates_story.launch(job, 0.5, name="day 2") == pytest.approx([0.125] * 8, abs=1e-5)


def test_a_state_that_is_loaded_before_the_wrapping_keeps_the_operators_rate(job):
    with paceline.connect(job, "w") as worker:
        model, optimizer = wrap(worker, 1.0)
        list(moves(job, model, optimizer, range(1)))
        optimizer.param_groups[0]["lr"] = 0.5
        saved = optimizer.state_dict()
    paceline.set_lr(0.25, job)
    with paceline.connect(job, "w") as worker:
        model = nn.Linear(1, 1, bias=False)
        (sgd := torch.optim.SGD(model.parameters(), lr=1.0)).load_state_dict(saved)
        seen = list(moves(job, model, pt.Optimizer(sgd, model, worker), range(1)))
    assert seen == [(0, pytest.approx(0.125, abs=1e-5))]


def test_a_scoring_loop_that_is_left_early_moves_no_scheduler(worker):
    _, optimizer = wrap(worker, 1.0)
    scheduler = lr_scheduler.ExponentialLR(optimizer, 0.5)
    for batch in optimizer.steps(range(5)):
        optimizer.skip()
        if batch == 3:
            break
    assert not list(optimizer.steps([]))
    assert scheduler.get_last_lr() == [optimizer.param_groups[0]["lr"]] == [1.0]


def test_the_operators_rate_is_refused_for_a_group_that_was_made_with_0(job, worker):
    model, optimizer = wrap(worker, 0.0)
    optimizer.param_groups[0]["lr"], before = 0.5, weight_in(job)
    paceline.set_lr(0.25, job)
    with pytest.raises(paceline.InvalidArgument, match="made with lr=0"):
        list(moves(job, model, optimizer, range(1)))
    assert weight_in(job) == before
