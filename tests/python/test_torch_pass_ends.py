"""How a loop over a pass begins and ends. Each script runs in PyTorch too, and must end alike."""

import copy
import gc
import subprocess
import sys

import numpy as np
import pytest
import torch
from torch import nn
from torch.testing import assert_close
from torch.utils.data import DataLoader
from torch_support import lockstep_job, lone_worker, pretended_peer, sgd  # noqa: F401

import paceline
import paceline.torch as pt

ITEMS, BATCH, EVERY = 14, 2, 4  # So three batches are left over.
SAME_DAY = paceline.Pass("day", ITEMS, BATCH, fingerprint="same")
SCRIPTS = []


def script(function):
    SCRIPTS.append(function)
    return function


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.rows, self.norm, self.top = nn.Embedding(ITEMS, 3), nn.BatchNorm1d(3), nn.Linear(3, 1)

    def forward(self, ids):
        return (self.top(self.norm(self.rows(ids)))[:, 0] - ids / ITEMS).square().mean()


def batches(optimizer, name="day"):
    if not isinstance(optimizer, pt.Optimizer):
        return DataLoader(range(ITEMS), BATCH)
    shared = paceline.Pass(name, ITEMS, BATCH)
    return optimizer.steps(DataLoader(range(ITEMS), batch_sampler=shared))


def clip(model):
    return nn.utils.clip_grad_norm_(model.parameters(), 0.1)


def accumulate(model, optimizer, name="day", clips=False):
    for index, ids in enumerate(batches(optimizer, name), 1):
        model(ids).backward()
        if index % EVERY == 0:
            if clips:
                clip(model)
            optimizer.step()
            optimizer.zero_grad()


@script
def clipping_the_rest_after_each_loop(model, optimizer):
    schedule = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)
    for name in "abc":
        accumulate(model, optimizer, name, clips=name != "a")
        clip(model)
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()


@script
def clipping_and_discarding_the_rest(model, optimizer):
    for name in "ab":
        optimizer.zero_grad()
        accumulate(model, optimizer, name, clips=True)
        with torch.inference_mode():
            model.eval()(torch.arange(ITEMS))
        model.train()


@script
def clipping_and_carrying_the_rest_over(model, optimizer):
    for name in "ab":
        accumulate(model, optimizer, name, clips=True)
    model.state_dict()
    optimizer.step()


@script
def adding_losses_to_the_rest(model, optimizer):
    accumulate(model, optimizer)
    model.top.weight.square().sum().backward()
    model(torch.arange(ITEMS)).backward()
    optimizer.step()


@script
def rejecting_the_rest(model, optimizer):
    for name, owner in (("a", optimizer), ("b", model)):
        accumulate(model, optimizer, name)
        owner.zero_grad()


@script
def unscaling_and_clipping_with_a_schedule(model, optimizer):
    scaler = torch.amp.GradScaler("cpu", growth_interval=1)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0.1, total_iters=4)

    def step():
        scaler.unscale_(optimizer)
        clip(model)
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()
        schedule.step()

    for name in "ab":
        for index, ids in enumerate(batches(optimizer, name), 1):
            scaler.scale(model(ids)).backward()
            if index % EVERY == 0:
                step()
        step()


@script
def stepping_once_a_pass(model, optimizer):
    for name in "abc":
        optimizer.zero_grad()
        for ids in batches(optimizer, name):
            model(ids).backward()
        clip(model)
        optimizer.step()


@script
def rejecting_each_last_accumulation(model, optimizer):
    for name in "ab":
        for index, ids in enumerate(batches(optimizer, name)):
            if index in (0, 1, 4):
                optimizer.zero_grad()
            model(ids).backward()
            if index in (0, 3):
                optimizer.step()


@script
def rejecting_every_gradient(model, optimizer):
    model.norm.eval()
    for ids in batches(optimizer):
        model.zero_grad()
        model(ids).backward()


@script
def skipping_the_first_batches(model, optimizer):
    for count in (1, 2, 5):
        for index, ids in enumerate(each for each in batches(optimizer, str(count))):
            if index < count:
                continue
            model(ids).backward()
            optimizer.step()
            optimizer.zero_grad()


@script
def skipping_the_first_batch_and_accumulating(model, optimizer):
    for index, ids in enumerate(batches(optimizer)):
        if index == 0:
            continue
        model(ids).backward()
        if index % EVERY == 0:
            optimizer.step()
            optimizer.zero_grad()
    optimizer.step()


@script
def stepping_before_each_backward(model, optimizer):
    for name in "ab":
        for ids in batches(optimizer, name):
            optimizer.step()
            optimizer.zero_grad()
            model(ids).backward()
        optimizer.step()
        optimizer.zero_grad()


@script
def stepping_once_for_nothing(model, optimizer):
    for name, trains in (("a", True), ("b", False)):
        for index, ids in enumerate(batches(optimizer, name)):
            optimizer.zero_grad()
            if index == 0:
                optimizer.step()
            if index > 0 or trains:
                model(ids).backward()
                optimizer.step()


@script
def skipping_the_batch_on_which_it_steps(model, optimizer):
    for index, ids in enumerate(batches(optimizer), 1):
        if index % 3 and index < 7:
            model(ids).backward()
        else:
            optimizer.step()
            optimizer.zero_grad()


@script
def validating_in_the_middle_of_each_accumulation(model, optimizer):
    for index, ids in enumerate(batches(optimizer), 1):
        model(ids).backward()
        with getattr(optimizer, "paused", torch.no_grad)(), torch.no_grad():
            model.top(model.rows(ids))
        if index % EVERY == 0 or index == ITEMS // BATCH:
            clip(model)
            optimizer.step()
            optimizer.zero_grad()


@script
def counting_and_scoring(model, optimizer):
    assert sum(len(ids) for ids in batches(optimizer, "counted")) == ITEMS
    with torch.no_grad():
        scores = [(ids, model.rows(ids)) for ids in batches(optimizer, "scored")]
    assert len(scores) == ITEMS // BATCH


def connected(worker):
    model = pt.convert(Model())
    return model, pt.Optimizer(sgd(model), model, worker)


def assert_job_has(job, expected):
    model = Model()
    pt.attach(model, job)
    assert_close(model.state_dict(), expected.state_dict(), atol=1e-4, rtol=1e-4)
    assert all(each["saved"] == ITEMS for each in paceline.status(job)["passes"])


def trained_to_the_end():
    model = Model()
    accumulate(model, optimizer := sgd(model))
    optimizer.step()
    return model


@pytest.mark.parametrize("script", SCRIPTS)
def test_a_script_ends_as_in_pytorch(worker, script):
    expected = Model()
    script(expected, sgd(expected))
    script(*connected(worker))
    worker.close()
    assert_job_has(worker.job, expected)


def validating(model, optimizer, _):
    with torch.inference_mode():
        model.eval()(torch.arange(ITEMS))


def pausing(model, optimizer, _):
    with optimizer.paused():
        pass


def lowering_the_rate(model, optimizer, _):
    optimizer.param_groups[0]["lr"] = 0
    optimizer.refresh()
    assert optimizer.param_groups[0]["lr"] == 0


@pytest.mark.parametrize(
    "goes_on",
    [
        validating,
        pausing,
        lowering_the_rate,
        lambda model, optimizer, _: model.state_dict(),
        lambda model, optimizer, _: list(optimizer.steps(SAME_DAY)),
        lambda model, optimizer, _: pt.attach(model, optimizer.worker.job),
        lambda model, optimizer, _: connected(optimizer.worker),
        lambda model, optimizer, folder: paceline.export(folder / "model", optimizer.worker.job),
    ],
)
def test_the_rest_is_trained_when_the_script_goes_on_without_it(worker, tmp_path, goes_on):
    model, optimizer = connected(worker)
    accumulate(model, optimizer)
    goes_on(model, optimizer, tmp_path)
    assert_job_has(worker.job, trained_to_the_end())


def test_the_rest_is_trained_before_a_load(worker):
    model, optimizer = connected(worker)
    best = copy.deepcopy(model.state_dict())
    accumulate(model, optimizer)
    model.load_state_dict(best)
    worker.close()
    assert_job_has(worker.job, Model())


def test_the_rest_outlives_the_scripts_optimizer(worker):
    accumulate(*connected(worker))
    gc.collect()
    worker.close()
    assert_job_has(worker.job, trained_to_the_end())


@pytest.mark.parametrize("crashes", [False, True])
def test_the_rest_is_trained_at_exit_unless_the_script_has_crashed(job, request, crashes):
    lines = (
        "from test_torch_pass_ends import *\n"
        f"accumulate(*connected(paceline.connect({job!r})))\n"
        f"assert not {crashes}"
    )
    ended = subprocess.run([sys.executable, "-c", lines], cwd=request.path.parent, check=False)
    assert ended.returncode == crashes
    assert paceline.status(job)["passes"][0]["saved"] == (EVERY * BATCH if crashes else ITEMS)


def test_a_drop_before_the_scripts_last_step_is_told(worker):
    model, optimizer = connected(worker)
    model.norm.eval()
    accumulate(model, optimizer)
    evict = [sys.executable, "-m", "paceline", "evict", worker.name, "--job", worker.job]
    subprocess.run(evict, check=True)
    with pytest.raises(paceline.StepDropped, match="loop over that pass again"):
        optimizer.step()
    accumulate(model, optimizer)
    optimizer.step()
    expected = Model()
    expected.norm.eval()
    accumulate(expected, plain := sgd(expected))
    plain.step()
    assert_job_has(worker.job, expected)


@pytest.mark.usefixtures("peer")
def test_a_change_that_comes_after_the_loops_own_step_is_told(worker):
    model, optimizer = connected(worker)
    accumulate(model, optimizer)
    model.top.weight.grad *= EVERY / 3
    with pytest.raises(paceline.InvalidArgument, match="before the script changed"):
        optimizer.step()


@pytest.mark.usefixtures("peer")
def test_a_loss_that_comes_after_the_loops_own_step_needs_a_step_of_its_own(worker):
    model, optimizer = connected(worker)
    with pytest.raises(paceline.InvalidArgument, match="before the script added"):
        adding_losses_to_the_rest(model, optimizer)
    model.zero_grad()
    model.top.weight.square().sum().backward()
    optimizer.step()


@pytest.mark.usefixtures("peer")
@pytest.mark.parametrize("script", [rejecting_each_last_accumulation, rejecting_every_gradient])
def test_a_shared_pass_steps_on_no_rejected_gradient(worker, script):
    test_a_script_ends_as_in_pytorch(worker, script)


def test_a_worker_that_clips_leaves_its_rest_for_the_next_file(worker, tmp_path, monkeypatch):
    def write(name, first):
        (tmp_path / name).write_text("".join(f"{first + each}\n" for each in range(6)))

    write("monday", 0)
    model, seen = nn.Linear(12, 1, bias=False), []
    nn.init.zeros_(model.weight)
    optimizer = pt.Optimizer(sgd(model, lr=1), model, worker, reduction="sum")

    def step():
        nn.utils.clip_grad_value_(model.parameters(), 0.5)
        optimizer.step()
        optimizer.zero_grad()

    for (line,) in optimizer.steps(paceline.FilePass("days", tmp_path, batch=1)):
        model(torch.eye(12)[int(line)]).backward()
        seen.append(int(line))
        if len(seen) == 6:
            write("tuesday", 6)
        if len(seen) % 4 == 0:
            step()
    step()
    assert model.weight.tolist() == [[-0.5] * 12]


@pytest.mark.parametrize("shared", [False, True])
def test_a_skipped_first_batch_does_not_hinder_a_repeat(worker, shared):
    model = nn.Linear(ITEMS, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = pt.Optimizer(sgd(model, lr=1), model, worker)
    source = paceline.Pass("day", ITEMS, 1) if shared else list(np.arange(ITEMS)[:, None])
    evict = [sys.executable, "-m", "paceline", "evict", worker.name, "--job", worker.job]
    for index, items in enumerate(optimizer.steps(source)):
        if index == 0:
            continue
        model(torch.eye(ITEMS)[items]).backward()
        if index == 5:
            subprocess.run(evict, check=True)
        optimizer.step()
        optimizer.zero_grad()
    assert model.weight.tolist() == [[0] + [-1] * (ITEMS - 1)]


@pytest.mark.parametrize("copies", [False, True])
def test_a_loop_that_fetches_ahead_is_refused(worker, copies):
    def one_ahead(source):
        held = next(source)
        for batch in source:
            yield held
            held = batch
        yield held

    model, optimizer = connected(worker)

    def train():
        source = iter(batches(optimizer))
        for ids in one_ahead(map(torch.clone, source) if copies else source):
            optimizer.zero_grad()
            model(ids).backward()
            optimizer.step()

    with pytest.raises(paceline.InvalidArgument, match="fetch ahead"):
        train()
    assert copies or optimizer.ticket is None
