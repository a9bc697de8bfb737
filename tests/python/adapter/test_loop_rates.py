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
from loop_support import command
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


@pytest.mark.parametrize("option", [{"weight_decay": 0.0}, {"eps": 0.1}, {"betas": (0.9, 0.5)}])
def test_a_thawed_group_with_its_own_options_is_told_how_to_go_on(job, option):
    def made():
        model = nn.ParameterDict({"head": torch.ones(1), "body": torch.ones(1)})
        return model, torch.optim.AdamW([model["head"]], lr=0.1, weight_decay=0.5)

    def train_body(model, optimizer, batches):
        for _ in batches:
            optimizer.zero_grad()
            model["body"].square().sum().backward()
            optimizer.step()
        return model["body"].item()

    with paceline.connect(job, "w") as worker:
        model, adamw = made()
        optimizer = pt.Optimizer(adamw, model, worker)
        for _ in optimizer.steps(range(2)):
            model["head"].sum().backward()
            optimizer.step()
        head = model["head"].item()
        with pytest.raises(paceline.InvalidArgument, match=r"table drop` on \['body'\]"):
            optimizer.add_param_group({"params": [model["body"]], **option})
    command(job, "table", "drop", "body")
    (model, adamw), (plain, theirs) = made(), made()
    adamw.add_param_group({"params": [model["body"]], **option})
    theirs.add_param_group({"params": [plain["body"]], **option})
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(adamw, model, worker, strict=False)
        body = train_body(model, optimizer, optimizer.steps(range(3)))
        assert model["head"].item() == head
    assert body == pytest.approx(train_body(plain, theirs, range(3)), abs=1e-5)


def test_a_schedule_that_was_saved_for_another_fleet_must_be_named_to_go_on(job):
    def launch(epochs, workers, **options):
        model, seen = nn.Linear(1, 1, bias=False), []
        with paceline.connect(job, "w") as worker:
            sgd = torch.optim.SGD(model.parameters(), lr=1)
            optimizer = pt.Optimizer(sgd, model, worker, workers=workers, **options)
            decay = lr_scheduler.ExponentialLR(optimizer, 0.5)
            for epoch in optimizer.epochs("run", epochs):
                batches = paceline.Pass(f"epoch {epoch}", 2, 1)
                seen += [it for _, it in moves(job, model, optimizer, batches, scheduler=decay)]
        return pytest.approx(seen, abs=1e-5)

    assert launch(1, workers=2) == [1, 1]
    with pytest.raises(paceline.InvalidArgument, match="1 steps with workers=2"):
        launch(3, workers=1)
    assert launch(2, workers=2) == [0.5, 0.5]
    assert launch(3, workers=1, schedule="resized") == [0.25, 0.125]


@pytest.mark.parametrize(
    ("events", "rate"),
    [
        ("save back lr", 0.125),
        ("save back lr train", 0.5),
        ("lr save train back", 0.5),
        ("lr train save back", 0.5),
    ],
)
def test_a_change_between_a_rollback_and_a_relaunch_counts(job, tmp_path, events, rate):
    actions = {
        "save": lambda: paceline.checkpoint(tmp_path / "saved", job),
        "back": lambda: paceline.restore(tmp_path / "saved", job, replace=True),
        "lr": lambda: paceline.set_lr(0.125, job),
        "train": lambda: rates_story.launch(job, 1.0, name="more"),
    }
    rates_story.launch(job, 1.0, name="day 1")
    for event in events.split():
        actions[event]()
    seen = [*rates_story.launch(job, 0.5, crashes_in=2), *rates_story.launch(job, 0.5)]
    assert seen == pytest.approx([rate] * 8, abs=1e-5)
