"""A relaunch neither thaws nor freezes a weight against its script, however it is wrapped."""

import pytest
import torch
from state_support import Crash, Tally, in_job, items, launch, train
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from paceline.torch.model.encoding import encode
from paceline.torch.state.frozen import Frozen

WRAPS = {
    "checkpointed": checkpoint_wrapper,
    "compiled": lambda part: torch.compile(part, backend="eager"),
}


class Net(Tally):
    """Each epoch adds 6 to the bias of its part, unless that is frozen."""

    def __init__(self, how="plain", is_frozen=True):
        super().__init__()
        part = nn.Linear(1, 1).requires_grad_(not is_frozen)
        nn.init.zeros_(part.bias)
        self.name = "other" if how == "renamed" else "part"
        self.add_module(self.name, WRAPS.get(how, lambda it: it)(part))

    def forward(self, ids):
        return super().forward(ids) - self.get_submodule(self.name)(torch.zeros(1)).sum()


def run(job, count, how="plain", is_frozen=True, turns_at=None, **options):
    if how == "renamed":
        options["names"] = {f"other.{it}": f"part.{it}" for it in ("weight", "bias")}
    with launch(job, Net(how, is_frozen), **options) as (model, optimizer):
        for epoch in optimizer.epochs("run", count):
            if epoch == turns_at:
                model.get_submodule(model.name).requires_grad_(is_frozen)
            train(model, optimizer, items(f"epoch {epoch}"))
    return in_job(job, "part.bias")[0] / 6


@pytest.mark.parametrize("how", [*WRAPS, "renamed"])
@pytest.mark.parametrize(
    ("is_frozen", "turns_at", "trained"), [(True, None, 0), (True, 0, 3), (False, 0, 0)]
)
def test_a_wrapper_or_a_new_name_changes_nothing(job, how, is_frozen, turns_at, trained):
    for count, each in enumerate(["plain", how, "plain"], 1):
        epochs = run(job, count, each, is_frozen, turns_at)
    assert epochs == trained


@pytest.mark.parametrize("turns_at", [None, 1])
@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_new_layer_is_as_the_script_has_it(job, is_frozen, turns_at):
    with launch(job) as (model, optimizer):
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("epoch 0"))
    trains = is_frozen == bool(turns_at)
    for count in 2, 3:
        assert run(job, count, "plain", is_frozen, turns_at, strict=False) == trains * (count - 1)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_relaunch_that_freezes_otherwise_is_told_what_to_write(job, is_frozen):
    first = run(job, 1, is_frozen=is_frozen)
    words = "has not frozen" if is_frozen else "has frozen"
    with pytest.raises(ValueError, match=rf"{words} \['part.weight', 'part.bias'\].* each epoch"):
        run(job, 2, is_frozen=not is_frozen)
    assert run(job, 2, is_frozen=is_frozen, turns_at=1) == first + is_frozen
    assert run(job, 3, is_frozen=not is_frozen) == first + 2 * is_frozen


def test_epochs_that_are_entered_again_go_back_to_what_was_frozen_at_the_top(job):
    def thaw_and_crash():
        for _ in optimizer.epochs("run", 1):
            model.part.requires_grad_()
            train(model, optimizer, items("epoch"), crash_at=0)

    with launch(job, Net()) as (model, optimizer):
        with pytest.raises(Crash):
            thaw_and_crash()
        for _ in optimizer.epochs("run", 1):
            train(model, optimizer, items("epoch"))
    assert in_job(job, "part.bias") == [0]


@pytest.mark.parametrize("first", ["plain", "checkpointed", "renamed"])
@pytest.mark.parametrize("turns_at", [None, 0])
def test_what_release_0_10_0_has_saved(job, monkeypatch, first, turns_at):
    def by_names(frozen):
        named = frozen._layout.model.named_parameters()
        return {"frozen": encode([name for name, it in named if not it.requires_grad])}

    with launch(job, Net()):
        pass
    with monkeypatch.context() as patch:
        patch.setattr(Frozen, "saved", by_names)
        run(job, 1, first, turns_at=turns_at)
    for count, how in (2, "compiled"), (3, "plain"):
        assert run(job, count, how) == (0 if turns_at is None else count)
