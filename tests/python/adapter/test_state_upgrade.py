"""Jobs of earlier releases go on, or are refused and then go on as the error says.

record_adapter.py and record_runs.py in tests/formats have the scripts of 0.7.0 and 0.9.0.
"""

import contextlib
import copy
import sys
import tarfile
from functools import partial
from pathlib import Path

import pytest
import torch
from state_support import Stateful
from torch.testing import assert_close

import paceline
import paceline.torch as pt

FORMATS = Path(__file__).parents[2] / "formats"
sys.path.append(str(FORMATS))

import record_edits  # noqa: E402
from adapter_story import (  # noqa: E402
    BATCH,
    ITEMS,
    RATE,
    Model,
    decaying,
    halve,
    loss_of,
    pass_of,
    sgd,
    train,
)
from record_runs import adagrad  # noqa: E402


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    folder = tmp_path_factory.mktemp("stored")
    for archive in ("adapter-0.7.0", "adapter-0.9.0", "edits-0.8.0"):
        with tarfile.open(FORMATS / f"{archive}.tar.xz") as tar:
            tar.extractall(folder / archive, filter="data")
    return folder


@pytest.fixture
def restore(job, stored):
    """Gives the state_dict() that the release had."""

    def restore(story, release="0.7.0"):
        paceline.restore(stored / f"adapter-{release}" / story, job)
        return torch.load(stored / f"adapter-{release}" / f"{story}.pt")

    return restore


def in_pytorch(script, model=None, make=sgd):
    """Runs a script from its top and with no crash."""
    optimizer = make(model := model or Model())
    optimizer.steps = lambda batches, **_: torch.arange(ITEMS).split(BATCH)
    optimizer.epochs = lambda name, count, state=None: range(count)
    optimizer.editing = lambda name: contextlib.nullcontext()
    return script(model, optimizer), model.state_dict()


def on_job(job, script, model=None, exclude=(), make=sgd, **options):
    model = pt.convert(model or Model(), exclude=exclude)
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(make(model), model, worker, **options)
        return script(model, optimizer), model.state_dict()


def weights_in(job):
    read = paceline.observe(job).read({"user.weight": range(ITEMS), "top.weight": None})
    return [it.tolist() for it in read.values()]


def refused(job, words, script, **options):
    """Gives the error, which must leave the weights as they were."""
    before = weights_in(job)
    with pytest.raises(paceline.InvalidArgument, match=words) as caught:
        on_job(job, script, **options)
    assert weights_in(job) == before
    return caught.value


def continued(name):
    return paceline.Pass(name, ITEMS, BATCH, fingerprint="the items", if_begun="continue")


def days(*names, edit_before=None, decays=False, make_pass=pass_of):
    def script(model, optimizer):
        decay = decaying(optimizer) if decays else None
        for name in names:
            if name == edit_before:
                with optimizer.editing(f"before {name}"):
                    halve(model)
            train(model, optimizer, optimizer.steps(make_pass(name), scheduler=decay), decay)

    return script


# Each of these scripts can begin at a later epoch, with what the old release had by then.


def epochs(model, optimizer, first=0, state=None):
    decay = decaying(optimizer)
    optimizer.param_groups[0]["lr"] *= 0.9**first
    state = {"losses": [], "best": torch.zeros(2)} | (state or {})
    for epoch in optimizer.epochs("run", 4 - first, state):
        train(model, optimizer, optimizer.steps(continued(f"run {first + epoch}")))
        state["losses"].append(loss_of(model, range(ITEMS)).item())
        state["best"] += 1
        decay.step()
    return state


def plateau(model, optimizer, first=0, state=None):
    waiting = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
    for _ in range(first):
        waiting.step(1.0)
    for epoch in optimizer.epochs("run", 5 - first):
        train(model, optimizer, optimizer.steps(continued(f"run {first + epoch}")))
        waiting.step(1.0)


def rates_by_hand(model, optimizer, first=0, state=None):
    optimizer.param_groups[0]["lr"] /= 2**first
    for epoch in optimizer.epochs("run", 4 - first, {"optimizer": optimizer}):
        train(model, optimizer, optimizer.steps(continued(f"run {first + epoch}")))
        optimizer.param_groups[0]["lr"] /= 2


def schedule_in_epochs(model, optimizer, first=0, state=None):
    decay = decaying(optimizer)
    optimizer.param_groups[0]["lr"] *= 0.9 ** (first and 4 * first + 2)
    for epoch in optimizer.epochs("run", 4 - first):
        batches = optimizer.steps(continued(f"run {first + epoch}"), scheduler=decay)
        train(model, optimizer, batches, decay)


def edits_in_epochs(model, optimizer, first=0, state=None, made=()):
    for epoch in optimizer.epochs("run", 3 - first):
        train(model, optimizer, optimizer.steps(continued(f"run {first + epoch}")))
        if first + epoch not in made:
            with optimizer.editing(f"halve {first + epoch}"):
                halve(model)


DECAYING_DAYS = days("day 1", "day 2", decays=True)


@pytest.mark.parametrize(
    ("release", "story", "script", "make"),
    [
        ("0.7.0", "weights", days("day 1", "day 2"), sgd),
        ("0.7.0", "no_step", days("day 1"), sgd),
        ("0.7.0", "schedule_of_passes", DECAYING_DAYS, sgd),
        ("0.9.0", "half_pass", days("day 1", "day 2"), adagrad),
        ("0.9.0", "half_pass_with_a_scheduler", DECAYING_DAYS, sgd),
    ],
)
def test_a_restart_ends_as_pytorch_does_without_one(job, restore, release, story, script, make):
    restore(story, release)
    for _ in range(2):
        assert_close(on_job(job, script, make=make, rank=0), in_pytorch(script, make=make))


@pytest.mark.parametrize("names", [["day 1", "day 2"], ["day 2"]])
def test_no_pass_is_trained_again_for_a_new_run(job, restore, names):
    restore("half_pass", "0.9.0")
    refused(job, "if_begun", days(*names), make=adagrad, run="new")
    seen = on_job(job, days(*names, make_pass=continued), make=adagrad, run="new")
    assert_close(seen, in_pytorch(days("day 1", "day 2"), make=adagrad))


def test_a_scheduler_that_was_found_by_default_is_refused_before_a_step(job, restore):
    def untold(model, optimizer):
        train(model, optimizer, optimizer.steps(pass_of("day 2")), decaying(optimizer))

    restore("half_pass_with_a_scheduler", "0.9.0")
    refused(job, r"scheduler=it\), or scheduler=\[\]", untold)


@pytest.mark.parametrize(
    ("release", "story", "script", "make", "finished"),
    [
        ("0.7.0", "epochs", epochs, sgd, 2),
        ("0.7.0", "plateau", plateau, sgd, 3),
        ("0.7.0", "rates_by_hand", rates_by_hand, sgd, 2),
        ("0.7.0", "schedule_in_epochs", schedule_in_epochs, sgd, 2),
        ("0.7.0", "edits_in_finished_epochs", edits_in_epochs, sgd, 2),
        ("0.9.0", "amid_epochs", epochs, adagrad, 2),
        ("0.9.0", "finished_epochs", epochs, adagrad, 4),
    ],
)
def test_old_epochs_are_refused_and_a_run_does_the_rest(
    job, restore, release, story, script, make, finished
):
    restore(story, release)
    error = refused(job, f"finished {finished}.*run=NAME.*add {finished} ", script, make=make)
    for _ in range(2):
        rest = partial(script, first=error.finished, state=copy.deepcopy(error.state))
        assert_close(on_job(job, rest, make=make, run="rest"), in_pytorch(script, make=make))


def test_the_refusal_of_old_epochs_shows_their_state_and_rates(job, restore):
    restore("amid_epochs", "0.9.0")
    error = refused(job, r"'best': tensor\(\[2\., 2\.\]\).*'lr': 0\.081", epochs, make=adagrad)
    assert error.rates["rates"][0]["lr"] == pytest.approx(RATE * 0.9**2)


@pytest.mark.parametrize(
    ("release", "story", "steps"),
    [
        ("0.7.0", "named_schedule_amid_pass", 6),
        ("0.9.0", "half_pass_of_a_named_schedule", 6),
    ],
)
def test_a_pass_of_a_named_schedule_is_refused_and_a_run_does_the_rest(
    job, restore, release, story, steps
):
    def rest(model, optimizer):
        optimizer.param_groups[0]["lr"] *= 0.9**steps
        days("day 2", decays=True, make_pass=continued)(model, optimizer)

    restore(story, release)
    for _ in range(2):
        refused(job, "schedule= name.*if_begun", days("day 2", decays=True))
    assert_close(on_job(job, rest, run="rest", takes_over=True), in_pytorch(DECAYING_DAYS))


@pytest.mark.parametrize("run", ["", "february"])
def test_a_schedule_begins_anew_after_a_named_one(job, restore, run):
    (model := Model()).load_state_dict(restore("named_schedule"))
    script = days("day 2", decays=True)
    assert_close(on_job(job, script, run=run), in_pytorch(script, model))


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_an_old_optimizers_state_is_refused_and_the_operators_rate_goes_on(
    job, restore, stored, is_wrapped
):
    def loaded(optimizer):
        optimizer.load_state_dict(torch.load(stored / "adapter-0.9.0/operators_rate-optimizer.pt"))
        return optimizer

    def rest(model, optimizer):
        optimizer.param_groups[0]["lr"] /= 2
        train(model, optimizer, torch.arange(ITEMS).split(BATCH)[2:])

    (model := Model()).load_state_dict(restore("operators_rate", "0.9.0"))
    if is_wrapped:
        refused(job, "Do not load it", lambda _, optimizer: loaded(optimizer))
    else:
        refused(job, "Do not load it", days(), make=lambda model: loaded(sgd(model)))
    assert_close(on_job(job, days("day 1", "day 2")), in_pytorch(rest, model))


def test_an_old_edits_name_is_refused_and_its_cursor_stays_readable(job, restore):
    def script(name, model, optimizer):
        with optimizer.editing(name):
            halve(model)

    (model := Model()).load_state_dict(restore("edits_and_cursors", "0.9.0"))
    refused(job, r"editing\('halve'\)\. Take it out", partial(script, "halve"), run="new")
    again = partial(script, "halve again")
    assert_close(on_job(job, again, run="new"), in_pytorch(again, model))
    with paceline.connect(job, "w") as worker:
        assert worker.cursor == b"batch 3"


@pytest.mark.parametrize(
    ("release", "story", "words"),
    [("0.7.0", "edit_in_epoch", r"Let 0\.7\.0 finish"), ("0.9.0", "edit_amid_epochs", "Take it")],
)
def test_an_unfinished_epochs_edit_is_not_made_again(job, restore, release, story, words):
    restore(story, release)
    refused(job, "finished 1", edits_in_epochs)
    refused(job, words, partial(edits_in_epochs, first=1), run="rest")
    seen = on_job(job, partial(edits_in_epochs, first=1, made=[1]), run="rest")
    assert_close(seen, in_pytorch(edits_in_epochs))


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


@pytest.mark.parametrize(
    ("story", "names"), [("edit_in_launch", ["day 2"]), ("edit_between_passes", ["day 1", "day 2"])]
)
def test_an_edit_that_0_7_0_may_have_made_is_refused_until_its_run_is_over(
    job, restore, story, names
):
    restore(story)
    for _ in range(2):
        script = days(*names, edit_before="day 2", make_pass=continued)
        refused(job, r"Let 0\.7\.0 finish", script, run="rest")
    on_job(job, days(*names, make_pass=continued), run="rest")
    seen = on_job(job, next_day := days("day 3", edit_before="day 3"), run="day 3")
    model = Model()
    in_pytorch(days("day 1", "day 2", edit_before="day 2"), model)
    assert_close(seen, in_pytorch(next_day, model))


@pytest.mark.parametrize("edit_before", ["day 3", "day 4"])
@pytest.mark.parametrize("story", ["edit_in_ended_launch", "edit_between_passes"])
def test_a_later_day_may_edit(job, restore, story, edit_before):
    (model := Model()).load_state_dict(restore(story))
    script = days("day 3", "day 4", edit_before=edit_before)
    assert_close(on_job(job, script, run="later"), in_pytorch(script, model))


@pytest.mark.parametrize("story", record_edits.STORIES)
def test_a_job_that_0_8_0_has_clamped_goes_on_without_the_clamps(job, stored, story):
    paceline.restore(stored / "edits-0.8.0" / story, job)
    with pytest.raises(paceline.InvalidArgument, match=r"repeatable|begun epochs"):
        record_edits.launch(job, story)
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job, "w") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, run="rest")
        for day in range(3):
            rest = paceline.Pass(f"day {day}", 3, 1, fingerprint="ones", if_begun="continue")
            for _ in optimizer.steps(rest):
                (-model.weight.sum()).backward()
                optimizer.step()
    assert paceline.observe(job).read({"weight": None})["weight"] == 5


@pytest.mark.parametrize(
    ("release", "story", "position"),
    [("0.7.0", "named_schedule", 4), ("0.9.0", "half_pass_of_a_named_schedule", 6)],
)
def test_an_old_schedule_does_not_begin_again_in_a_run_of_its_name(
    job, restore, release, story, position
):
    restore(story, release)
    for _ in range(2):
        script = days("day 3", decays=True)
        refused(job, f"schedule='january' to position {position}.*the rate", script, run="january")
    refused(job, "start the scheduler at the rate reached", days(), schedule="january")


def test_a_source_does_not_overwrite_an_old_cursor_that_the_script_has_not_read(job, restore):
    def script(model, optimizer, reads=False):
        source = Stateful(torch.arange(ITEMS).split(BATCH))
        if reads:
            source.position = int(optimizer.worker.cursor.split()[1])
        for batch in optimizer.steps(source, name="clicks"):
            train(model, optimizer, [batch])
            seen.extend(batch.tolist())

    seen = []
    restore("edits_and_cursors", "0.9.0")
    for _ in range(2):
        refused(job, r"cursor b'batch 3'.*read worker\.cursor", script)
    refused(job, r"the old worker\.cursor", lambda _, optimizer: optimizer.step(cursor=b"4"))
    on_job(job, partial(script, reads=True))
    on_job(job, script)
    assert seen == [6, 7]
