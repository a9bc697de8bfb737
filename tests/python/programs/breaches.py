"""Ways to break one rule of the contract, each with what its error must tell the user to write."""

import copy
import random
from collections.abc import Callable
from typing import NamedTuple

import torch
from torch import nn
from torch.optim import lr_scheduler as rates
from torch.utils.data import DataLoader, IterableDataset, RandomSampler

import paceline
from programs import model as shared
from programs.program import draw
from programs.sources import Stateful


class NextBatch(Exception):
    """Stands for `continue`."""


class Breach(NamedTuple):
    commit: Callable  # Takes the script.
    place: str  # Of the script.
    advice: str  # A pattern.
    choices: dict  # Of the program, that it needs.
    can_go_on: bool  # The script may catch the error, call refresh() and loop again.


BREACHES = {}
_EVERY_BREACH = {
    "fault": "breach",
    "mode": "lockstep",
    "start": "warm",
    "resumes": True,
    "shape": "( pass judge )",
    "items": 64,
    "epochs": 3,
    "decided_by": "rank 0",
    "suspends": False,  # A `break` may follow a batch that has no step.
}
# In each, every worker comes to each place often enough.
_SHAPES = ("( pass judge )", "( shared judge decay )", "( files judge )", "pass load pass files")
BY_BATCH = {"loop": "plain", "skip": None}
CONVERTED = {"formula": "adagrad"}
WHOLE_TABLE = {"formula": "sgd", "table": "embedding"}
IN_EPOCHS = {"shape": "( pass judge decay )"}
OWN = {"shape": "( source judge )", "uneven": False}
NO_BUFFERS = {"batch_norm": False, "buffers": False}


def breach(place, advice, *needs, can_go_on=True, **more_needs):
    def add(commit):
        all_needs = _EVERY_BREACH, *needs, more_needs
        joined = {name: it for each in all_needs for name, it in each.items()}
        in_loop = place in ("batch", "backward", "step")
        BREACHES[commit.__name__] = Breach(commit, place, advice, joined, can_go_on and in_loop)

    return add


def draw_breaking(seed, **given):
    """Seeds take the breaches in turn, each in a drawn program that shares passes in lockstep."""
    name = given.pop("breach", None) or sorted(BREACHES)[seed % len(BREACHES)]
    choices = BREACHES[name].choices | {"breach": name}
    if choices["shape"] == _EVERY_BREACH["shape"]:
        choices["shape"] = random.Random(f"{seed} shape").choice(_SHAPES)
    return draw(seed, **choices | given)


def _some_loss(script):
    return script.model(shared.IDS[:4]).mean()


# Every batch ends in one step() or skip().


@breach("batch", r"skip\(\)", BY_BATCH)
def continues(script):
    raise NextBatch


@breach("backward", "accumulate=", BY_BATCH)
def accumulates_undeclared(script):
    raise NextBatch


@breach("batch", r"skip\(\)", BY_BATCH, scaler=False)
def steps_before_backward(script):
    script.optimizer.step()


@breach("step", "[Aa]dd the losses", BY_BATCH, NO_BUFFERS, scaler=False)
def steps_twice(script):
    _some_loss(script).backward()
    script.optimizer.step()


@breach("backward", "everyone=", BY_BATCH, workers=2)
def skips_a_gradient_and_does_not_say_for_whom(script):
    script.optimizer.skip()
    raise NextBatch


@breach("batch", r"optimizer\.backward", NO_BUFFERS, loop="parts", scaler=False)
def leaves_a_part_unweighed(script):
    for _ in script.batch:
        _some_loss(script).backward()


@breach("batch", r"optimizer\.backward", BY_BATCH, NO_BUFFERS, OWN, workers=2, scaler=False)
def counts_no_examples(script):
    _some_loss(script).backward()
    script.optimizer.step()


@breach("batch", "new_examples=", BY_BATCH, NO_BUFFERS, scaler=False)
def counts_one_batch_twice(script):
    for _ in range(2):
        script.optimizer.backward(_some_loss(script), 4)


@breach("batch", "loader itself", BY_BATCH, IN_EPOCHS)
def scores_in_an_epochs_loop(script):
    shared.validate(script.model)
    script.optimizer.skip()
    raise NextBatch


@breach("loop", r"steps\(", scaler=False)
def steps_outside_a_loop(script):
    script.optimizer.step()


@breach("loop", r"paused\(\)")
def loops_in_a_pause(script):
    with script.optimizer.paused():
        next(iter(script.optimizer.steps(paceline.Pass("in a pause", 6, 6))))


# A loop says how it resumes.


class Unrestorable(IterableDataset):
    def __iter__(self):
        return iter(range(6))


def _begin(script, batches, **options):
    next(iter(script.optimizer.steps(batches, **options)))


@breach("loop", "Subset", IN_EPOCHS)
def shares_a_loader_that_draws_with_replacement(script):
    sampler = RandomSampler(range(12), replacement=True)
    _begin(script, DataLoader(range(12), 6, sampler=sampler), shared=True)


@breach("loop", r"state_dict\(\)")
def names_a_source_with_no_state(script):
    _begin(script, [torch.arange(6)], name="a list")


@breach("loop", "IterableDataset", IN_EPOCHS)
def trusts_a_loader_over_a_stream_with_no_state(script):
    source = Stateful([torch.arange(6)])
    source.dataset = Unrestorable()
    _begin(script, source)


@breach("loop", r"connect\(name=", IN_EPOCHS, anonymous=True)
def resumes_a_source_on_a_worker_with_no_name(script):
    _begin(script, Stateful([torch.arange(6)]))


@breach("loop", "Pass")
def limits_its_own_batches(script):
    _begin(script, [torch.arange(6)], limit=1)


# An epoch is its loops and then its verdict.


@breach("batch", "buffers=", IN_EPOCHS, can_go_on=False)
def sums_in_the_state_within_a_loop(script):
    script.state["count"] += 1


@breach("loop", "after its loops", IN_EPOCHS)
def edits_before_an_epochs_loop(script):
    with script.optimizer.editing("too early"):
        script.model.hidden.weight.data.mul_(0.5)


@breach("loop", "nested", IN_EPOCHS)
def nests_epochs(script):
    next(script.optimizer.epochs("inner", 1))


@breach("loop", r"above epochs\(\)", IN_EPOCHS, schedule=None)
def makes_a_scheduler_in_an_epoch(script):
    script.scheduler_of_epoch = rates.StepLR(script.optimizer, 1)


@breach("loop", r"above epochs\(\)", IN_EPOCHS, schedule=None)
def adds_a_group_in_an_epoch(script):
    script.optimizer.add_param_group({"params": [script.model.edits]})


# Gradients are read-only.

READ_ONLY = {"clip": None, "scaler": False, "skip": None}


@breach("backward", "clip_norm=", READ_ONLY)
def clips_all(script):
    nn.utils.clip_grad_norm_(script.model.parameters(), 1e-3)


@breach("backward", "clip_norm=", READ_ONLY)
def clips_below_the_limit(script):
    nn.utils.clip_grad_norm_(script.model.hidden.parameters(), 1e3)


@breach("backward", "clip_value=", READ_ONLY)
def clips_by_value(script):
    nn.utils.clip_grad_value_(script.model.out.parameters(), 1e-4)


@breach("backward", "own_gradients=True", clip=None, skip=None)
def scales_a_gradient_through_numpy(script):
    script.model.hidden.weight.grad.numpy()[:] *= 0.3


@breach("backward", "values", CONVERTED)
def counts_in_a_tables_gradient(script):
    (script.model.tags.weight.grad == 0).sum()


@breach("arguments", "scaler=", scaler=True)
def keeps_its_scaler_to_itself(script):
    del script.given["scaler"]


# Weights change only by a step or a named edit.


@breach("batch", "editing")
def writes_through_data(script):
    script.model.hidden.weight.data.mul_(0.5)


@breach("backward", "editing")
def writes_through_numpy(script):
    script.model.out.bias.detach().numpy()[:] += 1


@breach("step", "editing", BY_BATCH, can_go_on=False)
def writes_a_row_after_the_step(script):
    script.model.tags.weight.data[3] += 1


@breach("loop", "editing")
def loads_between_loops(script):
    script.model.load_state_dict({"tags.weight": torch.ones(30, 4)}, strict=False)


@breach("loop", "editing")
def changes_a_buffer_between_loops(script):
    script.model.constant += 1


@breach("loop", "editing")
def changes_and_exports(script):
    script.model.hidden.bias.data += 1
    paceline.export(script.launch.folder / "export", script.launch.job)
    raise AssertionError("the export lacks the change")


@breach("end", "editing")
def changes_and_closes(script):
    script.model.tags.weight.data[5] += 1


@breach("loop", "name")
def edits_with_no_name(script):
    with script.optimizer.editing():
        script.model.hidden.weight.data.mul_(0.5)


@breach("batch", "between loops|verdict", can_go_on=False)
def edits_in_a_loop(script):
    with script.optimizer.editing("amid a batch"):
        script.model.hidden.weight.data.mul_(0.5)


@breach("arguments", "buffers=", buffers=True)
def steps_a_buffer_undeclared(script):
    del script.given["buffers"]


@breach("loop", "in place")
def replaces_a_layer(script):
    script.model.out = nn.Linear(5, 1)


@breach("arguments", "start=", start="warm", workers=2, victim=1)
def starts_from_other_weights(script):
    script.given["start"] = "another warm start"


@breach("arguments", "clone", WHOLE_TABLE)
def keeps_a_view_of_a_table(script):
    script.view = script.model.tags.weight.detach()[:3]


# In a loop, only scheduler= changes the rate.


@breach("batch", "scheduler", BY_BATCH, can_go_on=False)
def sets_the_rate(script):
    script.optimizer.param_groups[0]["lr"] *= 0.5


@breach("arguments", "scheduler=", BY_BATCH, schedule="warm_cosine", advances=True)
def steps_a_scheduler_undeclared(script):
    del script.given["scheduler"]


@breach("batch", "LambdaLR|SequentialLR", BY_BATCH, schedule="warm_cosine", can_go_on=False)
def steps_a_second_scheduler(script):
    rates.ConstantLR(script.optimizer, 0.5).step()


@breach("batch", r"after that|LambdaLR", schedule="cycle", can_go_on=False)
def gives_the_scheduler_an_epoch(script):
    script.scheduler.step(0.5)


@breach("batch", "scheduler", BY_BATCH, schedule="plateau", can_go_on=False)
def reaches_a_plateau_in_a_loop(script):
    script.scheduler.step(9.0)
    script.scheduler.step(9.0)


# Within a batch a table can only be looked up, and a state_dict() is a copy.


@breach("batch", "exclude", WHOLE_TABLE)
def penalizes_a_whole_table(script):
    script.model.user.weight.square().sum()


@breach("batch", "state_dict", CONVERTED)
def copies_the_model_in_a_batch(script):
    copy.deepcopy(script.model)
