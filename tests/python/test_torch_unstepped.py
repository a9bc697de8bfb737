"""Batches with no step() of their own, or with two, are saved exactly with their gradients.

Each item has a weight and a row, which each of its trainings lowers by 1.
"""

import contextlib
import ctypes
import gc
import subprocess
import sys

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader
from torch_support import assert_alike, lockstep_job, lone_worker, loop, pretended_peer, sgd  # noqa: F401

import paceline
import paceline.torch as pt

ITEMS = 12


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.weights = nn.Parameter(torch.zeros(ITEMS))
        self.rows = nn.Embedding.from_pretrained(torch.zeros(ITEMS, 1), freeze=False)

    def forward(self, ids):
        ids = torch.as_tensor(ids)
        return (self.weights[ids] + self.rows(ids)[:, 0]).sum()


def connected(worker):
    model = pt.convert(Model())
    return model, pt.Optimizer(sgd(model, lr=1), model, worker, reduction="sum")


def day(name="day", batch=1):
    return paceline.Pass(name, ITEMS, batch)


def train(model, optimizer, name="day"):
    for ids in optimizer.steps(day(name)):
        optimizer.zero_grad()
        model(ids).backward()
        optimizer.step()


def times_trained(worker):
    worker.close()
    read = paceline.observe(worker.job).read({"weights": None, "rows.weight": range(ITEMS)})
    assert read["weights"].tolist() == read["rows.weight"].ravel().tolist()
    return (-read["weights"]).tolist()


def saved(worker):
    return {each["name"]: each["saved"] for each in paceline.status(worker.job)["passes"]}


def in_a_list(model, optimizer, batches):
    losses = []
    for ids in batches:
        losses.append(model(ids))
        if len(losses) == 3:
            sum(losses).backward()
            optimizer.step()


def in_an_old_tensor(model, optimizer, batches):
    total = torch.zeros(())
    gc.collect()
    for index, ids in enumerate(batches):
        total += model.rows(torch.as_tensor(ids)).sum()
        if index == 10:
            total.backward()
            optimizer.step()


def with_a_compiled_model(model, optimizer, batches):
    in_a_list(torch.compile(model, backend="aot_eager"), optimizer, map(torch.as_tensor, batches))


def after_the_loop(model, optimizer, batches):
    sum([model(ids) for ids in batches]).backward()
    optimizer.step()


def going_on_after_errors(model, optimizer, batches):
    losses = []
    for ids in batches:
        losses.append(model(ids))
        if len(losses) == 2:
            with contextlib.suppress(paceline.InvalidArgument):
                sum(losses).backward()
            with contextlib.suppress(paceline.InvalidArgument):
                optimizer.step()


SUMS = [in_a_list, in_an_old_tensor, with_a_compiled_model, after_the_loop, going_on_after_errors]


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("summing", SUMS)
def test_summed_losses_are_refused_before_any_is_saved(worker, request, summing, is_shared):
    if is_shared:
        request.getfixturevalue("peer")
    model, optimizer = connected(worker)
    with pytest.raises(paceline.InvalidArgument, match=r"backward\(\) in each batch"):
        summing(model, optimizer, optimizer.steps(day()))
    train(model, optimizer)
    assert times_trained(worker) == [1] * ITEMS


def numbers_from(optimizer, source, folder, **options):
    """A loop over the items, and what gives a batch's."""
    if source == "numbers":
        return optimizer.steps(day(), **options), list
    if source == "loader":
        return optimizer.steps(DataLoader(range(ITEMS), batch_sampler=day()), **options), list
    (folder / "day").write_text("".join(f"{item}\n" for item in range(ITEMS)))
    files = paceline.FilePass("day", folder / "day", 1)
    return optimizer.steps(files, **options), lambda lines: list(map(int, lines))


@pytest.mark.parametrize("source", ["numbers", "loader", "file"])
def test_a_sum_that_begins_after_many_skips_loses_nothing(worker, tmp_path, source):
    model, optimizer = connected(worker)
    batches, ids_of = numbers_from(optimizer, source, tmp_path)
    seen, losses = [], []
    for batch in batches:
        seen += ids_of(batch)
        loss = model(ids_of(batch))
        if len(seen) > 8:
            losses.append(loss)
        if len(losses) == 3:
            with pytest.raises(paceline.InvalidArgument, match=r"backward\(\) in each batch"):
                sum(losses).backward()
            break
    assert seen == list(range(11))
    for batch in batches:
        optimizer.zero_grad()
        model(ids_of(batch)).backward()
        optimizer.step()
    assert times_trained(worker) == [0] * 8 + [1] * 4


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("source", ["numbers", "file"])
def test_a_sum_over_sets_of_micro_batches_loses_nothing(
    worker, request, tmp_path, source, is_shared
):
    if is_shared:
        request.getfixturevalue("peer")
    model, optimizer = connected(worker)
    sets, ids_of = numbers_from(optimizer, source, tmp_path, micro_batches=2, trim=False)
    joined = ([it for part in parts for it in ids_of(part)] for parts in sets)
    with pytest.raises(paceline.InvalidArgument, match=r"backward\(\) in each batch"):
        in_a_list(model, optimizer, joined)
    joined.close()
    for parts in sets:
        for part in parts:
            optimizer.backward(model(ids_of(part)), 1)
        optimizer.step()
    assert times_trained(worker) == [1] * ITEMS


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("trained", [set(), {0}, {9}, {1, 3, 13}, set(range(11, 14))])
def test_a_set_of_micro_batches_may_be_skipped_after_its_losses(
    worker, request, trained, is_shared
):
    if is_shared:
        request.getfixturevalue("peer")
    model, optimizer = connected(worker)
    seen = []
    shared = paceline.Pass("day", 41, 1)
    for index, parts in enumerate(optimizer.steps(shared, micro_batches=3, trim=False)):
        seen.append([int(item) for (item,) in parts])
        loss = model([index % ITEMS]) * len(seen[-1])
        if index in trained:
            optimizer.backward(loss / len(seen[-1]), 1)
            optimizer.step()
    assert seen == [list(range(first, min(first + 3, 41))) for first in range(0, 41, 3)]
    assert times_trained(worker) == [len(trained & {it, it + ITEMS}) for it in range(ITEMS)]
    assert saved(worker) == {"day": 41}


def fetching_before_backward(model, optimizer, source, every=1, before_step=lambda _: None):
    batches = iter(optimizer.steps(source))
    ids = next(batches)
    for count in range(1, ITEMS + 1):
        loss = model(ids)
        ids = next(batches, None)
        (1 * loss).backward()
        if count % every == 0:
            before_step(count)
            optimizer.step()
            optimizer.zero_grad()


@pytest.mark.parametrize("every", [1, 3, 5])
@pytest.mark.parametrize("spare", [0, 1])
def test_a_loop_over_its_own_batches_may_fetch_before_backward(worker, every, spare):
    fetching_before_backward(*connected(worker), [[it] for it in range(ITEMS + spare)], every)
    assert times_trained(worker) == [item < ITEMS // every * every for item in range(ITEMS)]


def test_fetching_before_backward_gives_pytorchs_result(worker):
    def script(model, optimizer):
        batches = iter(loop(optimizer, torch.arange(8)[:, None] % 4))
        ids = next(batches)
        for _ in range(7):
            loss = model(ids).sin().sum()
            ids = next(batches)
            loss.backward()
            optimizer.step()
            optimizer.zero_grad()

    layers = nn.Embedding(4, 2), nn.Linear(2, 2), nn.Tanh(), nn.Linear(2, 1)
    assert_alike(worker, nn.Sequential(*layers), script)


def test_fetching_before_backward_is_refused_once_a_batch_comes_again(worker):
    def evict(count):
        if count == 3:
            command = [sys.executable, "-m", "paceline", "evict", worker.name, "--job", worker.job]
            subprocess.run(command, check=True)

    with pytest.raises(paceline.InvalidArgument, match="fetch ahead"):
        fetching_before_backward(*connected(worker), [[it] for it in range(ITEMS)], 1, evict)


def test_fetching_before_backward_is_refused_in_a_pass(worker):
    model, optimizer = connected(worker)
    with pytest.raises(paceline.InvalidArgument, match="before taking the next"):
        fetching_before_backward(model, optimizer, day())
    train(model, optimizer)
    assert times_trained(worker) == [1] * ITEMS


def test_summed_losses_of_the_scripts_own_batches_are_refused(worker):
    model, optimizer = connected(worker)
    with pytest.raises(paceline.InvalidArgument, match=r"backward\(\) in each batch"):
        in_a_list(model, optimizer, optimizer.steps(torch.arange(ITEMS)[:, None]))
    assert times_trained(worker) == [0] * ITEMS


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("skipped", [{0}, {3, 4}, {10, 11}, set(range(1, 11))])
def test_a_batch_may_be_skipped_after_its_loss(worker, request, skipped, is_shared):
    if is_shared:
        request.getfixturevalue("peer")
    model, optimizer = connected(worker)
    other, view = nn.Linear(1, 1), model.weights[:]
    total = other.bias.sum()
    for (item,) in optimizer.steps(day()):
        optimizer.zero_grad()
        loss = model([item]) + 0 * view.sum()
        total = total + other.bias.sum()
        if item not in skipped:
            loss.backward()
            optimizer.step()
    total.backward()
    assert times_trained(worker) == [item not in skipped for item in range(ITEMS)]
    assert saved(worker) == {"day": ITEMS}


def test_a_skipped_batch_adds_no_weight_to_the_next(worker, monkeypatch):
    weights, push = [], paceline.Step.push

    def spy(step, *updates, **options):
        weights.append(options["examples"])
        return push(step, *updates, **options)

    monkeypatch.setattr(paceline.Step, "push", spy)
    model, optimizer = connected(worker)
    for index, ids in enumerate(optimizer.steps(day(batch=3))):
        optimizer.zero_grad()
        loss = model(ids)
        if index % 2:
            loss.backward()
            optimizer.step()
    assert weights == [3, 3]


@pytest.mark.usefixtures("peer")
def test_a_schedule_counts_the_skipped_batches_of_a_step(worker):
    model, optimizer = connected(worker)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    for index, ids in enumerate(optimizer.steps(day())):
        optimizer.zero_grad()
        loss = model(ids)
        if index % 2:
            loss.backward()
            optimizer.step()
        schedule.step()
    assert schedule.last_epoch == ITEMS // 2


@pytest.mark.usefixtures("peer")
def test_scoring_with_graphs_does_not_make_one_step_of_a_pass(worker):
    model, optimizer = connected(worker)
    clocks = set()
    for ids in optimizer.steps(day()):
        loss = model(ids)
        clocks.add(optimizer.clock)
    assert loss.requires_grad
    assert len(clocks) > 1
    assert saved(worker) == {"day": ITEMS}


def test_a_second_step_on_a_batch_of_a_pass_is_refused(worker):
    model, optimizer = connected(worker)
    batches = iter(optimizer.steps(day()))
    ids = next(batches)
    model(ids).backward()
    optimizer.step()
    for set_to_none in (True, False):  # With no gradient there is nothing to lose.
        optimizer.zero_grad(set_to_none)
        optimizer.step()
    model(ids).backward()
    with pytest.raises(paceline.InvalidArgument, match="twice for one batch"):
        optimizer.step()
    batches.close()
    train(model, optimizer)
    assert times_trained(worker) == [1] * ITEMS


def add_up(model, optimizer, name="sum"):
    for ids in optimizer.steps(day(name)):
        model(ids).backward()


def validate(model, optimizer):
    with optimizer.paused(), torch.no_grad():
        model([0])


def test_a_sum_over_a_pass_is_neither_trained_nor_saved(worker, caplog):
    model, optimizer = connected(worker)
    add_up(model, optimizer)
    validate(model, optimizer)
    assert model.weights.grad.tolist() == [1] * ITEMS
    assert times_trained(worker) == [0] * ITEMS
    assert saved(worker) == {"sum": 0}
    assert "no step() on pass 'sum'" in caplog.text


@pytest.mark.parametrize("validates", [False, True])
@pytest.mark.parametrize("clears", [None, "model", "optimizer"])
def test_a_sum_that_is_not_cleared_is_trained_before_another_loop(worker, clears, validates):
    model, optimizer = connected(worker)
    add_up(model, optimizer)
    if validates:
        validate(model, optimizer)
    if clears:
        (model if clears == "model" else optimizer).zero_grad()
    for ids in optimizer.steps(day()):
        model(ids).backward()
        break
    assert times_trained(worker) == [not clears] * ITEMS
    assert clears or saved(worker)["sum"] == ITEMS


def test_the_script_may_step_on_a_sum_after_validating(worker):
    model, optimizer = connected(worker)
    add_up(model, optimizer)
    validate(model, optimizer)
    optimizer.step()
    train(model, optimizer)
    assert times_trained(worker) == [2] * ITEMS
    assert set(saved(worker).values()) == {ITEMS}


def test_a_drop_of_a_sum_that_waits_for_another_loop_is_told(worker):
    model, optimizer = connected(worker)
    add_up(model, optimizer)
    validate(model, optimizer)
    evict = [sys.executable, "-m", "paceline", "evict", worker.name, "--job", worker.job]
    subprocess.run(evict, check=True)
    with pytest.raises(paceline.StepDropped):
        train(model, optimizer)
    train(model, optimizer, "sum")
    assert times_trained(worker) == [1] * ITEMS


def test_an_epoch_does_not_end_without_its_sum(worker):
    model, optimizer = connected(worker)
    for _ in optimizer.epochs("days", 1):
        add_up(model, optimizer)
    assert times_trained(worker) == [1] * ITEMS


def test_a_restarted_script_that_never_comes_to_step_trains_the_rest(worker):
    model, optimizer = connected(worker)
    for ids in optimizer.steps(day("sum")):
        model(ids).backward()
        optimizer.step()
        break
    add_up(*connected(worker))
    assert times_trained(worker) == [1] * ITEMS


@pytest.mark.usefixtures("peer")
def test_a_sum_over_a_shared_pass_is_refused_in_a_script_of_single_batches(worker):
    model, optimizer = connected(worker)
    train(model, optimizer)
    optimizer.zero_grad()
    with pytest.raises(paceline.InvalidArgument, match="Only to look at them"):
        add_up(model, optimizer)
    assert times_trained(worker) == [1] * ITEMS
    assert saved(worker)["sum"] == 0


def accumulate_over_passes(model, optimizer, every, first, at_each_pass):
    """The passes have three items each, and the script's count runs on through them."""
    count = first
    for number in range(ITEMS // 3):
        for (item,) in optimizer.steps(paceline.Pass(str(number), 3, 1)):
            if item == 0:
                at_each_pass(number)
            model([3 * number + item]).backward()
            if count % every == 0:
                optimizer.step()
                optimizer.zero_grad()
            count += 1


@pytest.mark.parametrize(("every", "first"), [(4, 1), (5, 1), (7, 1), (7, 0)])
def test_a_pass_within_an_accumulation_is_saved_with_its_gradient(worker, every, first):
    def check(number):
        weights = paceline.observe(worker.job).read({"weights": None})["weights"]
        assert (-weights).tolist() == [item < 3 * number for item in range(ITEMS)]

    accumulate_over_passes(*connected(worker), every, first, check)


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("clears", ["model", "optimizer"])
def test_a_sum_is_not_stepped_on_in_a_script_that_accumulates(worker, request, clears, is_shared):
    if is_shared:
        request.getfixturevalue("peer")
    model, optimizer = connected(worker)
    for (item,) in optimizer.steps(day()):
        model([item]).backward()
        if item % 5 == 4:
            optimizer.step()
            optimizer.zero_grad()
    validate(model, optimizer)
    (model if clears == "model" else optimizer).zero_grad()
    refusal = pytest.raises(paceline.InvalidArgument, match="Only to look at them")
    with refusal if is_shared else contextlib.nullcontext():
        add_up(model, optimizer)
    assert times_trained(worker) == [1] * ITEMS


def test_a_sum_over_a_pass_that_waits_for_files_is_refused(worker, tmp_path):
    model, optimizer = connected(worker)
    train(model, optimizer)
    optimizer.zero_grad()
    (tmp_path / "day").write_text("0\n1\n2\n")
    batches = optimizer.steps(paceline.FilePass("sum", tmp_path / "day", 1, wait=2))
    with pytest.raises(paceline.InvalidArgument, match="Only to look at them"):
        [model([int(line)]).backward() for (line,) in batches]
    assert times_trained(worker) == [1] * ITEMS


def test_a_sum_is_left_to_the_script_after_its_batches_have_come_again(worker):
    model, optimizer = connected(worker)
    train(model, optimizer)
    optimizer.zero_grad()
    evict = [sys.executable, "-m", "paceline", "evict", worker.name, "--job", worker.job]
    for index, ids in enumerate(optimizer.steps(day("sum"))):
        model(ids).backward()
        if index == 3:
            subprocess.run(evict, check=True)
    assert model.weights.grad.tolist() == [1] * ITEMS
    assert times_trained(worker) == [1] * ITEMS


def test_an_epoch_may_come_again_after_an_error(worker):
    model, optimizer = connected(worker)
    for _ in optimizer.epochs("days", 2):
        train(model, optimizer, "0")
        break
    for epoch in optimizer.epochs("days", 2):
        train(model, optimizer, str(epoch))
    assert times_trained(worker) == [2] * ITEMS


@pytest.mark.parametrize("batch", [ITEMS, ITEMS // 2])
def test_a_step_may_follow_a_short_pass_that_only_scores(worker, batch):
    model, optimizer = connected(worker)
    for ids in optimizer.steps(day(batch=batch)):
        with torch.no_grad():
            model(ids)
    model(range(ITEMS)).backward()
    optimizer.step()
    assert times_trained(worker) == [1] * ITEMS


def test_the_only_batch_of_a_pass_may_not_be_trained_after_its_loop(worker):
    model, optimizer = connected(worker)
    (ids,) = optimizer.steps(day(batch=ITEMS))
    model(ids).backward()
    with pytest.raises(paceline.InvalidArgument, match="fetch ahead"):
        optimizer.step()


@pytest.mark.parametrize("skipped", [0, 1, 4])
@pytest.mark.parametrize("set_to_none", [False, True])
def test_a_step_at_the_top_saves_no_batch_early_after_a_skip(worker, skipped, set_to_none):
    model, optimizer = connected(worker)
    for (item,) in optimizer.steps(day()):
        if item == skipped == 0:
            continue
        optimizer.step()
        optimizer.zero_grad(set_to_none)
        if item == 8:
            break
        if item != skipped:
            model([item]).backward()
    train(model, optimizer)
    assert times_trained(worker) == [item != skipped for item in range(ITEMS)]


def score_in_steps(model, optimizer):
    for item in optimizer.steps(range(2)):
        with torch.no_grad():
            model([item])


@pytest.mark.parametrize("source", [day(), [[item] for item in range(ITEMS)]])
@pytest.mark.parametrize("place", [2, 4])
@pytest.mark.parametrize("is_first", [False, True])
def test_a_loop_within_an_accumulation_trains_nothing_twice(worker, source, place, is_first):
    model, optimizer = connected(worker)

    def accumulate():
        for index, ids in enumerate(optimizer.steps(source)):
            if index == place and is_first:
                score_in_steps(model, optimizer)
            model(ids).backward()
            if index % 3 == 2:
                optimizer.step()
                optimizer.zero_grad()
            if index == place and not is_first:
                score_in_steps(model, optimizer)
        optimizer.step()

    if is_first and place == 2:
        with pytest.raises(paceline.InvalidArgument, match="between a batch and its step"):
            accumulate()
        assert times_trained(worker) == [0] * ITEMS
    else:
        accumulate()
        assert times_trained(worker) == [1] * ITEMS


def test_a_batch_that_was_only_looked_at_does_not_hinder_a_last_step(worker):
    model, optimizer = connected(worker)
    batches = optimizer.steps(range(ITEMS))
    kept = iter(batches)
    next(kept)
    for item in batches:
        model([item]).backward()
        if item % 5 == 4:
            optimizer.step()
            optimizer.zero_grad()
    optimizer.step()
    assert times_trained(worker) == [1] * ITEMS


@pytest.mark.parametrize("steps_between", [False, True])
def test_a_refusal_says_whether_the_kept_batch_was_saved(worker, steps_between):
    model, optimizer = connected(worker)
    batches = iter(optimizer.steps(day()))
    kept = model(next(batches))
    model(next(batches)).backward()
    if steps_between:
        optimizer.step()
    with pytest.raises(paceline.InvalidArgument, match="has kept a batch's loss") as refusal:
        kept.backward()
    assert ("Pass 'day' has already saved" in str(refusal.value)) == steps_between


def test_a_batch_is_skipped_beside_a_tensor_that_the_collector_has_emptied(worker):
    slot_of = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_int)
    tp_clear = slot_of(("PyType_GetSlot", ctypes.pythonapi))(torch.Tensor, 51)
    model, optimizer = connected(worker)
    emptied = torch.ones(1)
    ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object)(tp_clear)(emptied)
    for ids in optimizer.steps(day()):
        optimizer.zero_grad()
        loss = model(ids)
        if ids[0] != 3:
            loss.backward()
            optimizer.step()
    assert times_trained(worker) == [item != 3 for item in range(ITEMS)]
