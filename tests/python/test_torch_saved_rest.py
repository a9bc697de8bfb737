"""A script that clips by hand is restarted while it has the rest of a pass in its gradients."""

import contextlib

import pytest
import torch
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from torch.testing import assert_close
from torch_support import lockstep_job, sgd  # noqa: F401

import paceline
import paceline.torch as pt

ITEMS, PASSES = 5, 3
STEPS_AT = (1, 3, 8, 11)  # Batches, counted over the passes. So each pass leaves a rest.


class Crash(Exception):
    pass


def script(
    worker, crash_at=None, *, in_epochs=False, clears=False, scale=None, average=None, events=None
):
    """`events` has what to call once in some batches, after backward()."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(ITEMS * PASSES, 3), nn.Linear(3, 1))
    averaged = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(average or 0))
    averaged.update_parameters(model)
    optimizer = sgd(pt.convert(model) if worker else model)
    optimizer = pt.Optimizer(optimizer, model, worker, average=average) if worker else optimizer
    scaler = torch.amp.GradScaler("cpu", scale or 1, growth_interval=1, enabled=bool(scale))

    def step():
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_value_(model.parameters(), 2)
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()
        if not worker:
            averaged.update_parameters(model)

    for part in optimizer.epochs("run", PASSES) if worker and in_epochs else range(PASSES):
        shared = paceline.Pass(f"part {part}", ITEMS, 1)
        batches = optimizer.steps(shared) if worker else torch.arange(ITEMS)[:, None]
        for index, items in enumerate(batches):
            ids = torch.as_tensor(items) + part * ITEMS
            if clears == "in the loop" and part and not index:
                model.zero_grad()
            scaler.scale((model(ids) - 1).square().sum()).backward()
            if events and int(ids) in events:
                optimizer.ticket.wait()
                events.pop(int(ids))()
            if int(ids) == crash_at:
                raise Crash
            if ids in torch.tensor(STEPS_AT):
                step()
        if clears == "half" and model[1].bias.grad is not None:
            torch._foreach_mul_([it.grad for it in model.parameters()], 0.5)
        if in_epochs:
            model.state_dict()
        if crash_at == f"after part {part}":
            raise Crash
        if clears is True and part < PASSES - 1:
            model.zero_grad()
    if crash_at == "last step":
        model.state_dict()
        raise Crash
    step()
    if not worker:
        return (averaged.module if average else model).state_dict()
    with optimizer.paused(averaged=bool(average)):
        return {name: it.clone() for name, it in model.state_dict().items()}


def launch(job, *arguments, **options):
    with contextlib.suppress(Crash), paceline.connect(job) as worker:
        return script(worker, *arguments, **options)


@pytest.mark.parametrize(
    ("crashes_at", "options"),
    [
        ([5, 6, 12], {}),
        ([6, 10], {"in_epochs": True}),
        (["last step"], {}),
        ([6], {"scale": 4}),
        ([6], {"clears": True}),
        ([6], {"clears": True, "in_epochs": True}),
        ([6, 10], {"clears": "half"}),
        (["after part 0", 6, 10], {"clears": "half", "in_epochs": True}),
        ([], {"average": 0.5}),
    ],
)
def test_a_restart_ends_as_pytorch_does_without_one(job, crashes_at, options):
    for batch in crashes_at:
        assert launch(job, batch, **options) is None
    assert_close(launch(job, **options), script(None, **options), atol=1e-5, rtol=1e-5)


def test_a_checkpoint_has_the_rest(job, tmp_path):
    launch(job, 6)
    paceline.checkpoint(tmp_path / "saved", job)
    with paceline.local_cluster(replicas=1, spares=0, mode="lockstep") as other:
        paceline.restore(tmp_path / "saved", other)
        assert_close(launch(other), script(None), atol=1e-5, rtol=1e-5)


@pytest.mark.parametrize(("saved_at", "options"), [(6, {"in_epochs": True}), (12, {})])
def test_a_restart_after_a_rollback_gets_only_an_unused_rest(job, tmp_path, saved_at, options):
    events = {saved_at: lambda: paceline.checkpoint(tmp_path / "saved", job)}
    launch(job, 13, events=events, **options)
    paceline.restore(tmp_path / "saved", job, replace=True)
    assert_close(launch(job, **options), script(None, **options), atol=1e-5, rtol=1e-5)


@pytest.mark.parametrize(
    ("saved_at", "undone_at", "options"),
    [(5, 7, {}), (10, 11, {"scale": 4}), (12, 13, {}), (5, 9, {"clears": "in the loop"})],
)
def test_a_rollback_in_the_next_loop(job, tmp_path, saved_at, undone_at, options):
    events = {
        saved_at: lambda: paceline.checkpoint(tmp_path / "saved", job),
        undone_at: lambda: paceline.restore(tmp_path / "saved", job, replace=True),
    }
    seen = launch(job, events=events, **options)
    assert not events
    assert_close(seen, script(None, **options), atol=1e-5, rtol=1e-5)


def test_a_rollback_in_a_later_loop_trains_the_rest(job, tmp_path):
    def rest():
        return paceline.observe(job).read({"0.weight": [4]})["0.weight"].tolist()

    def roll_back():
        paceline.restore(tmp_path / "saved", job, replace=True)
        untrained.extend(rest())

    untrained = []
    launch(job, events={5: lambda: paceline.checkpoint(tmp_path / "saved", job), 12: roll_back})
    assert untrained not in ([], rest())


@pytest.mark.xfail(reason="a known issue", raises=AssertionError)
def test_a_restart_gets_a_rest_that_is_too_large_to_keep(job, monkeypatch):
    monkeypatch.setattr("paceline.torch._saved_rest.encode", lambda _: bytes(2**24))
    launch(job, 6)
    assert_close(launch(job), script(None), atol=1e-5, rtol=1e-5)
