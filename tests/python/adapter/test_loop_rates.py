"""A step's rate is its group's, times the operator's over the one that the group was made with."""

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


def wrap(worker, lr, **options):
    model = nn.Linear(1, 1, bias=False)
    return model, pt.Optimizer(torch.optim.SGD(model.parameters(), lr=lr), model, worker, **options)


def day(job, lr, run, factor=1):
    """Gives the rate of its two steps."""
    with paceline.connect(job, "w") as worker:
        model, optimizer = wrap(worker, lr, run=run)
        optimizer.param_groups[0]["lr"] *= factor
        (_, first), (_, last) = moves(job, model, optimizer, paceline.Pass(run, 2, 1))
    assert first == pytest.approx(last, abs=1e-5)
    return pytest.approx(last, abs=1e-5)


@dataclass
class Job:
    """The model: `paceline lr` replaces every rate that the job has heard of, and no other."""

    known: set = field(default_factory=set)
    operators: float | None = None

    def takes(self, rate):
        if self.operators in (None, rate):
            self.known.add(rate)
        return rate in self.known


@pytest.mark.parametrize("seed", range(6))
def test_rates_follow_the_model_through_restarts_rollbacks_and_changes(job, tmp_path, seed):
    draw, expected, saved = random.Random(seed), Job(), []

    def roll_back(choices):
        path, then = draw.choice(choices)
        paceline.restore(path, job, replace=True)
        return copy.deepcopy(then)

    for launch in range(6):
        if saved and draw.random() < 0.5:
            expected = roll_back(saved)
        named, decay, earlier = draw.choice(RATES), draw.choice(DECAYS), len(saved)
        options = {"run": f"launch {launch}", "takes_over": True}
        if not expected.takes(named):
            with paceline.connect(job, "w") as worker, pytest.raises(ValueError, match="would rep"):
                wrap(worker, named, **options)
            expected.takes(named := expected.operators)
        with paceline.connect(job, "w") as worker:
            model, optimizer = wrap(worker, named, **options)
            batches = paceline.Pass(f"launch {launch}", 100, 1)
            steps = moves(job, model, optimizer, batches, scheduler=decay and decay(optimizer))
            for turn in range(5):
                event = turn and draw.choice(["lr", "checkpoint", "rollback"])
                if event == "lr":
                    paceline.set_lr(rate := draw.choice(RATES), job)
                    expected.operators = rate
                elif event == "rollback" and saved[earlier:]:
                    expected = roll_back(saved[earlier:])
                elif event:
                    paceline.checkpoint(path := tmp_path / f"{len(saved)}", job)
                    saved.append((path, copy.deepcopy(expected)))
                *_, (batch, move) = itertools.islice(steps, 3)  # The third is past any boundary.
                factor = 0.9 ** batch[0] if decay else 1
                assert move == pytest.approx((expected.operators or named) * factor, abs=1e-4)
            steps.close()


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0"])
@pytest.mark.parametrize("story", rates_story.STORIES)
def test_a_stored_job_goes_on_at_its_rate(job, tmp_path, release, story):
    """The script is refused as it was, and a new run has the decay of its two epochs."""
    with tarfile.open(FORMATS / f"rates-{release}.tar.xz") as tar:
        tar.extractall(tmp_path, filter="data")
    paceline.restore(tmp_path / story, job)
    _, first, later, decay, rate = rates_story.STORIES[story]
    named, before = later or first, weight_in(job)
    words = "would replace" if named == 0.5 else "not load" if decay == "own file" else "finished 2"
    with pytest.raises(paceline.InvalidArgument, match=words):
        rates_story.launch(job, named, decay, own_file=tmp_path / f"{story}.pt")
    assert weight_in(job) == before
    if later == 0.5:  # It has come after the operator's.
        paceline.set_lr(0.5, job)
    elif first == 0.5:
        named = 0.1
    assert day(job, named, "rest", factor=0.25 if decay else 1) == rate


@pytest.mark.parametrize("story", ["constant", "by_hand", "scheduler", "changed_while_down"])
def test_epochs_go_on_in_proportion_to_the_operators_rate(job, tmp_path, story):
    rates_story.begin(job, story, tmp_path)
    *_, decay, rate = rates_story.STORIES[story]
    seen = rates_story.launch(job, 1.0, decay, crashes_in=3) + rates_story.launch(job, 1.0, decay)
    assert seen == pytest.approx([rate] * 2 + [rate / 2 if decay else rate] * 2, abs=1e-5)


def test_the_operator_can_go_back_to_the_declared_rate(job):
    day(job, 0.125, "day 1")
    assert day(job, 0.5, "day 2") == 0.5
    paceline.set_lr(0.125, job)
    assert day(job, 0.5, "day 3") == 0.125


def test_the_operator_can_set_the_declared_rate_before_any_step(job):
    for rate in (0.125, 0.5):
        with paceline.connect(job, "w") as worker:
            wrap(worker, rate)
    paceline.set_lr(0.125, job)
    assert day(job, 0.5, "day 1") == 0.125


def test_a_new_rate_is_refused_until_the_operator_sets_it_and_is_known_from_then_on(job):
    day(job, 1.0, "day 1")
    paceline.set_lr(0.125, job)
    with pytest.raises(paceline.InvalidArgument, match=r"lr=0\.125, or run `paceline lr 0\.5`"):
        day(job, 0.5, "day 2")
    paceline.set_lr(0.5, job)
    assert day(job, 0.5, "day 2") == 0.5
    paceline.set_lr(0.25, job)
    assert day(job, 0.5, "day 3") == 0.25


def test_a_new_rate_is_refused_if_the_operator_has_set_any_of_its_tables(job):
    def launch(rate):
        model = nn.Linear(1, 1)
        with paceline.connect(job, "w") as worker:
            pt.Optimizer(torch.optim.SGD(model.parameters(), rate), model, worker)

    launch(1.0)
    command(job, "lr", 0.125, "--table", "bias")
    for _ in range(2):
        with pytest.raises(paceline.InvalidArgument, match="has set bias"):
            launch(0.5)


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
        seen = list(moves(job, model, pt.Optimizer(sgd, model, worker, run="next"), range(1)))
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
        with pytest.raises(paceline.InvalidArgument, match=r"for \['body'\], give .* replace_opt"):
            optimizer.add_param_group({"params": [model["body"]], **option})
    (model, adamw), (plain, theirs) = made(), made()
    adamw.add_param_group({"params": [model["body"]], **option})
    theirs.add_param_group({"params": [plain["body"]], **option})
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(
            adamw, model, worker, run="thawed", replace_optimizer="reset_state"
        )
        body = train_body(model, optimizer, optimizer.steps(range(3)))
        assert model["head"].item() == head
    assert body == pytest.approx(train_body(plain, theirs, range(3)), abs=1e-5)


def test_a_schedule_for_another_fleet_needs_another_run(job):
    def launch(epochs, workers, run=""):
        seen = []
        with paceline.connect(job, "w") as worker:
            model, optimizer = wrap(worker, 1, workers=workers, run=run)
            decay = lr_scheduler.ExponentialLR(optimizer, 0.5)
            for epoch in optimizer.epochs("run", epochs):
                batches = paceline.Pass(f"{run} {epoch}", 2, 1)
                seen += [it for _, it in moves(job, model, optimizer, batches, scheduler=decay)]
        return pytest.approx(seen, abs=1e-5)

    assert launch(1, workers=2) == [1, 1]
    with pytest.raises(paceline.InvalidArgument, match=r"workers=\) 2"):
        launch(3, workers=1)
    assert launch(2, workers=2) == [0.5, 0.5]
    assert launch(1, workers=1, run="resized") == [1, 0.5]


@pytest.mark.parametrize(
    "events", ["save back lr", "save back lr train", "lr save train back", "lr train save back"]
)
def test_no_script_overrides_a_change_around_a_rollback(job, tmp_path, events):
    actions = {
        "save": lambda: paceline.checkpoint(tmp_path / "saved", job),
        "back": lambda: paceline.restore(tmp_path / "saved", job, replace=True),
        "lr": lambda: paceline.set_lr(0.125, job),
        "train": lambda: day(job, 1.0, "more"),
    }
    day(job, 1.0, "day 1")
    for event in events.split():
        actions[event]()
    with pytest.raises(paceline.InvalidArgument, match="would replace"):
        day(job, 0.5, "day 2")
    assert day(job, 1.0, "day 2") == 0.125


def test_a_state_of_before_a_rollback_is_refused(job, tmp_path):
    with paceline.connect(job, "w") as worker:
        model, optimizer = wrap(worker, 1.0)
        paceline.checkpoint(tmp_path / "saved", job)
        list(moves(job, model, optimizer, range(1)))
        saved = optimizer.state_dict()
    paceline.restore(tmp_path / "saved", job, replace=True)
    with paceline.connect(job, "w") as worker, pytest.raises(paceline.RolledBack, match="Load no"):
        wrap(worker, 1.0)[1].load_state_dict(saved)
