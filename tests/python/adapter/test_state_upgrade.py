"""Jobs of release 0.7.0 go on. tests/formats/record_adapter.py has the scripts that left them."""

import contextlib
import sys
import tarfile
from pathlib import Path

import pytest
import torch
from torch.testing import assert_close

import paceline
import paceline.torch as pt

FORMATS = Path(__file__).parents[2] / "formats"
sys.path.append(str(FORMATS))

import record_edits  # noqa: E402
from adapter_story import (  # noqa: E402
    BATCH,
    ITEMS,
    Model,
    decaying,
    halve,
    loss_of,
    pass_of,
    sgd,
    train,
)


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    folder = tmp_path_factory.mktemp("stored")
    with tarfile.open(FORMATS / "adapter-0.7.0.tar.xz") as tar:
        tar.extractall(folder, filter="data")
    return folder


@pytest.fixture
def restore(job, stored):
    """Gives the state_dict() that 0.7.0 had."""

    def restore(story):
        paceline.restore(stored / story, job)
        return torch.load(stored / f"{story}.pt")

    return restore


class Plain(torch.optim.SGD):
    """Runs a script in PyTorch, from its top and with no crash."""

    def steps(self, batches, **_):
        return torch.arange(ITEMS).split(BATCH)

    def epochs(self, name, count, state=None):
        return range(count)

    def editing(self, name):
        return contextlib.nullcontext()


def in_pytorch(script, model=None):
    model = model or Model()
    return script(model, Plain(sgd(model).param_groups)), model.state_dict()


def on_job(job, script, model=None, exclude=(), **options):
    model = pt.convert(model or Model(), exclude=exclude)
    with paceline.connect(job) as worker:
        return script(model, pt.Optimizer(sgd(model), model, worker, **options)), model.state_dict()


def days(*names, edit_before=None, decays=False):
    def script(model, optimizer):
        decay = decaying(optimizer) if decays else None
        for name in names:
            if name == edit_before:
                with optimizer.editing(f"before {name}"):
                    halve(model)
            train(model, optimizer, optimizer.steps(pass_of(name)), decay)

    return script


def epochs(model, optimizer):
    decay = decaying(optimizer)
    state = {"losses": [], "best": torch.zeros(2), "untouched": 5}
    for epoch in optimizer.epochs("run", 4, state):
        train(model, optimizer, optimizer.steps(pass_of(f"run {epoch}")))
        state["losses"].append(loss_of(model, range(ITEMS)).item())
        state["best"] += 1
        decay.step()
    return state


def plateau(model, optimizer):
    waiting = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
    for epoch in optimizer.epochs("run", 5):
        train(model, optimizer, optimizer.steps(pass_of(f"run {epoch}")))
        waiting.step(1.0)


def rates_by_hand(model, optimizer):
    for epoch in optimizer.epochs("run", 4, {"optimizer": optimizer}):
        train(model, optimizer, optimizer.steps(pass_of(f"run {epoch}")))
        optimizer.param_groups[0]["lr"] /= 2


def schedule_in_epochs(model, optimizer):
    decay = decaying(optimizer)
    for epoch in optimizer.epochs("run", 4):
        train(model, optimizer, optimizer.steps(pass_of(f"run {epoch}"), scheduler=decay), decay)


def edits_in_epochs(model, optimizer):
    for epoch in optimizer.epochs("run", 3):
        train(model, optimizer, optimizer.steps(pass_of(f"run {epoch}")))
        with optimizer.editing(f"after {epoch}"):
            halve(model)


RESTARTS = {
    "weights": days("day 1", "day 2"),
    "no_step": days("day 1"),
    "epochs": epochs,
    "plateau": plateau,
    "rates_by_hand": rates_by_hand,
    "schedule_in_epochs": schedule_in_epochs,
    "schedule_of_passes": days("day 1", "day 2", decays=True),
    "edits_in_finished_epochs": edits_in_epochs,
}


@pytest.mark.parametrize("story", RESTARTS)
def test_a_restart_ends_as_pytorch_does_without_one(job, restore, story):
    restore(story)
    for _ in range(2):
        assert_close(on_job(job, RESTARTS[story], rank=0), in_pytorch(RESTARTS[story]))


@pytest.mark.parametrize("story", ["named_schedule", "named_schedule_amid_pass"])
def test_a_named_schedule_goes_on(job, restore, story):
    restore(story)
    on_job(job, days("day 2", decays=True), schedule="january")
    seen = on_job(job, days("day 3", decays=True), schedule="january")
    assert_close(seen, in_pytorch(days("day 1", "day 2", "day 3", decays=True)))


def test_a_schedule_with_another_name_begins_anew(job, restore):
    (model := Model()).load_state_dict(restore("named_schedule"))
    script = days("day 2", decays=True)
    assert_close(on_job(job, script, schedule="february"), in_pytorch(script, model))


@pytest.mark.parametrize("rank", [None, 0, 1])
def test_the_description_counts_as_the_start(job, restore, rank):
    expected = restore("weights")
    (warm := pt.convert(Model())).load_state_dict(Model().state_dict())
    with pytest.raises(ValueError, match="start=NAME"):
        on_job(job, days(), warm, rank=rank)
    assert_close(on_job(job, days(), warm, rank=rank, start="pretrained")[1], expected)
    with pytest.raises(ValueError, match="began from start='pretrained'"):
        on_job(job, days(), rank=rank, start="another")


def test_a_name_is_not_taken_for_weights_that_nobody_has_trained(job, restore):
    restore("no_step")
    with pytest.raises(ValueError, match="start a new job"):
        on_job(job, days(), rank=0, start="pretrained")


def test_buffers_go_on(job, restore):
    (model := Model(has_buffers=True)).load_state_dict(restore("buffers"))
    assert model.counter.seen == ITEMS
    (ours := Model(has_buffers=True)).counter.note = None
    seen = on_job(job, days("day 2"), ours, buffers={"counter.seen": "sum"})[1]
    expected = in_pytorch(days("day 2"), model)[1]
    assert seen.pop("counter._extra_state") == expected.pop("counter._extra_state")
    assert_close(seen, expected)


def test_a_table_that_is_now_excluded_is_read_whole(job, restore):
    def with_penalty(model, optimizer):
        for batch in optimizer.steps(pass_of("day 2")):
            optimizer.zero_grad()
            (loss_of(model, batch) + model.user.weight.square().sum()).backward()
            optimizer.step()

    (model := Model()).load_state_dict(restore("weights"))
    assert_close(on_job(job, with_penalty, exclude=["user"]), in_pytorch(with_penalty, model))


def test_a_live_rest_is_refused_until_it_is_dropped(job, restore):
    expected = restore("rest")
    with pytest.raises(ValueError, match=r"one more step under 0\.7\.0.*table drop"):
        on_job(job, days("day 2"))
    paceline.drop_table("paceline.rest.v1", job)
    assert_close(on_job(job, days())[1], expected)


def test_a_rest_that_was_stepped_on_is_not(job, restore):
    expected = restore("used_rest")
    assert_close(on_job(job, days())[1], expected)


UNFINISHED = {
    "edit_in_epoch": edits_in_epochs,
    "edit_in_launch": days("day 2", edit_before="day 2"),
    "edit_between_passes": days("day 1", "day 2", edit_before="day 2"),
}


@pytest.mark.parametrize("story", UNFINISHED)
def test_an_edit_that_0_7_0_may_have_made_is_refused(job, restore, story):
    expected = restore(story)
    for _ in range(2):
        with pytest.raises(ValueError, match=r"Let 0\.7\.0 finish"):
            on_job(job, UNFINISHED[story])
    assert_close(on_job(job, days())[1], expected)


@pytest.mark.parametrize("story", ["edit_in_ended_launch", "edit_between_passes"])
def test_a_later_day_may_edit(job, restore, story):
    (model := Model()).load_state_dict(restore(story))
    script = days("day 3", "day 4", edit_before="day 3" if "launch" in story else "day 4")
    assert_close(on_job(job, script), in_pytorch(script, model))


@pytest.mark.parametrize("story", record_edits.STORIES)
def test_no_restart_repeats_a_clamp_that_0_8_0_has_gone_on_from(job, tmp_path, story):
    with tarfile.open(FORMATS / "edits-0.8.0.tar.xz") as tar:
        tar.extractall(tmp_path / "stored", filter="data")
    paceline.restore(tmp_path / "stored" / story, job)
    record_edits.launch(job, story, steps=0)
    record_edits.launch(job, story)
    assert paceline.observe(job).read({"weight": None})["weight"] == 5
