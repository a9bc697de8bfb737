"""Under a GradScaler, one worker's overflow skips the step for all, as under DDP."""

import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.nn.utils import clip_grad_norm_
from torch.optim.lr_scheduler import ExponentialLR
from torch.testing import assert_close
from torch_support import in_threads, lone_worker, loop, patient_job, sgd  # noqa: F401

import paceline
import paceline.torch as pt

STEPS = 7
IDS = torch.randint(6, (STEPS, 2, 5), generator=torch.Generator().manual_seed(0))
OVERFLOWS = {0: {1}, 2: {0}, 3: {0, 1}, STEPS - 1: {1}}  # The ranks, by step.


def new_parts():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(6, 3), nn.Linear(3, 1))
    rows = torch.optim.Adagrad(model[0].parameters(), 0.1, lr_decay=0.1, eps=1e-3)
    return model, [rows, torch.optim.AdamW(model[1].parameters(), 0.1)]


def train(model, optimizers, ranks, before_step):
    scaler, scales = torch.amp.GradScaler("cpu", growth_interval=2), []
    for step in loop(optimizers[0], range(STEPS)):
        model.zero_grad()
        factor = torch.inf if OVERFLOWS.get(step, set()) & set(ranks) else 1
        scaler.scale(factor * model(IDS[step, ranks]).square().mean()).backward()
        before_step(scaler, optimizers, list(model.parameters()))
        for optimizer in optimizers:
            scaler.step(optimizer)
        scaler.update()
        scales.append(scaler.get_scale())
    return scales, model.state_dict()


def logging(scaler, optimizers, parameters):
    return [(each.grad.norm(), each.grad.numpy().max()) for each in parameters]


def unscaling(scaler, optimizers, parameters):
    for optimizer in optimizers:
        scaler.unscale_(optimizer)


def clipping(scaler, optimizers, parameters):
    unscaling(scaler, optimizers, parameters)
    clip_grad_norm_(parameters, 0.3)


@pytest.mark.parametrize("clips", [False, True])
def test_every_rank_has_the_weights_and_the_scale_of_ddp(up, clips):
    def run(rank):
        model, optimizer = parts[rank]
        with optimizer.worker:
            return train(model, [optimizer], [rank], unscaling if clips else logging)

    cluster, parts = up(mode="lockstep", shards=2), []
    cluster.run("set", "idle_timeout=60", "silent_timeout=60", "stuck_timeout=60")
    for worker in [cluster.connect(name) for name in "ab"]:
        model, inner = new_parts()
        pt.convert(model)
        parts += [(model, pt.Optimizer(inner, model, worker, clip_norm=0.3 if clips else None))]
    expected = train(*new_parts(), [0, 1], clipping if clips else logging)
    assert_close(in_threads(lambda: run(0), lambda: run(1)), [expected] * 2)
    cluster.run("down")
    cluster.run("up")
    model, _ = new_parts()
    pt.attach(model, cluster.job)
    assert_close(model.state_dict(), expected[1])


@pytest.mark.parametrize("stepped", ["always", "unless skipped", "in a hook"])
@pytest.mark.parametrize("shared", [False, True])
def test_a_scheduler_counts_a_skipped_step_only_if_the_script_does(job, shared, stepped):
    def run(worker, ranks):
        model, rates = nn.Linear(1, 1), []
        optimizer, batches = sgd(model, 1), range(STEPS)
        if worker:
            optimizer = pt.Optimizer(optimizer, model, worker, workers=2)
            batches = paceline.Pass("day", 2 * STEPS, 1) if shared else batches
        scaler, schedule = torch.amp.GradScaler("cpu"), ExponentialLR(optimizer, 0.5)
        if stepped == "in a hook":
            optimizer.register_step_post_hook(lambda *_: schedule.step())
        for step, _ in enumerate(loop(optimizer, batches)):
            rates.append(optimizer.param_groups[0]["lr"])
            optimizer.zero_grad()
            factor, before = (
                torch.inf if OVERFLOWS.get(step, set()) & ranks else 1,
                scaler.get_scale(),
            )
            scaler.scale(factor * model.weight.sum()).backward()
            scaler.step(optimizer)
            scaler.update()
            if stepped == "always" or (stepped != "in a hook" and scaler.get_scale() >= before):
                schedule.step()
        return rates, schedule.last_epoch

    with paceline.connect(job) as one, paceline.connect(job) as other:
        seen = in_threads(lambda: run(one, {0}), lambda: run(other, {1}))
    assert seen == [run(None, {0, 1})] * 2


class ScaledScript:
    """It steps its scheduler after an overflow only if `always`."""

    def __init__(self, worker, workers, always=False):
        self.model, self.always = nn.Linear(1, 1), always
        self.optimizer = pt.Optimizer(sgd(self.model, 1), self.model, worker, workers=workers)
        self.scaler, self.schedule = torch.amp.GradScaler("cpu"), ExponentialLR(self.optimizer, 0.5)

    def step(self, overflows):
        before = self.scaler.get_scale()
        self.optimizer.zero_grad()
        self.scaler.scale((torch.inf if overflows else 1) * self.model.weight.sum()).backward()
        self.scaler.step(self.optimizer)
        self.scaler.update()
        if self.always or self.scaler.get_scale() >= before:
            self.schedule.step()


@pytest.mark.parametrize("always", [False, True])
@pytest.mark.parametrize("in_last_step", [1, 2])
def test_a_rank_with_no_batch_for_an_overflow_does_as_the_others(job, in_last_step, always):
    ready, overflows = threading.Barrier(3), iter([True])

    def run(worker):
        with worker:
            script, ends = ScaledScript(worker, 3, always), []
            for day, items in enumerate([9 + in_last_step, 6]):
                ready.wait(60)
                for step, _ in enumerate(script.optimizer.steps(paceline.Pass(f"{day}", items, 1))):
                    script.step(step == 3 and next(overflows, False))
                    time.sleep(0.3 * (step == 3))  # So the idle rank is likely to have to wait.
                ends.append(script.schedule.last_epoch)
            return ends

    seen = in_threads(*[partial(run, paceline.connect(job)) for _ in range(3)])
    assert seen == [[3 + always, 5 + always]] * 3


def test_a_rank_with_one_batch_of_a_pass_of_two_steps_comes_to_its_end(job):
    def run(worker):
        with worker:
            script = ScaledScript(worker, 2)
            for _ in script.optimizer.steps(paceline.Pass("day", 3, 1)):
                script.step(overflows=False)
            return script.schedule.last_epoch

    assert in_threads(*[partial(run, paceline.connect(job)) for _ in range(2)]) == [2, 2]


def test_an_idle_rank_does_not_wait_for_a_worker_that_went_after_its_overflow(job, caplog):
    def run(worker):
        with worker:
            script = ScaledScript(worker, 2)
            kept = iter(script.optimizer.steps(paceline.Pass("day", 5, 1)))
            for step, _ in enumerate(kept):
                script.step(step == 2)
                if step == 2:
                    return kept
            return None

    assert in_threads(*[partial(run, paceline.connect(job)) for _ in range(2)]).count(None) == 1
    assert "has not ended its loop" not in caplog.text


def test_a_rank_that_was_paused_for_an_overflow_does_as_the_others(job):
    has_overflowed, is_back = threading.Event(), threading.Event()

    def run(worker, pauses):
        with worker:
            script = ScaledScript(worker, 2)
            for step, _ in enumerate(script.optimizer.steps(paceline.Pass("day", 24, 1))):
                if step == 6 and not pauses:
                    has_overflowed.set()
                    assert is_back.wait(60)
                script.step(step == 4 and not pauses)
                if step == 2 and pauses:
                    with script.optimizer.paused():
                        assert has_overflowed.wait(60)
                    is_back.set()
            return script.schedule.last_epoch

    assert (
        in_threads(*[partial(run, paceline.connect(job), it) for it in (False, True)]) == [11] * 2
    )


@pytest.mark.parametrize(("always", "place", "ranks"), [(True, 0, {0, 1}), (False, 2, {0})])
def test_ranks_that_all_go_right_after_an_overflow_keep_their_schedule(job, always, place, ranks):
    def first(worker, rank):
        with worker:
            script = ScaledScript(worker, 2, always)
            kept = iter(script.optimizer.steps(paceline.Pass("day", 12, 1)))  # So it never ends.
            for step in range(place + 1):
                next(kept)
                script.step(step == place and rank in ranks)
            return kept

    def second(worker):
        with worker:
            script = ScaledScript(worker, 2, always)
            for _ in script.optimizer.steps(paceline.Pass("day", 12, 1)):
                script.step(overflows=False)
            return script.schedule.last_epoch

    unended = in_threads(*[partial(first, paceline.connect(job), rank) for rank in range(2)])
    assert (
        in_threads(*[partial(second, paceline.connect(job)) for _ in unended]) == [5 + always] * 2
    )


def train_in_float16(job, steps, after_step=lambda step, optimizer: None):
    """A new scaler's first step overflows."""
    model, scaler = nn.Linear(1, 1, bias=False), torch.amp.GradScaler("cpu")
    nn.init.zeros_(model.weight)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd(model, 1), model, worker)
        for step in optimizer.steps(range(steps)):
            optimizer.zero_grad()
            scaler.scale(model.weight.half().sum().float()).backward()
            scaler.step(optimizer)
            scaler.update()
            after_step(step, optimizer)
    return model.weight.item()


def test_a_newcomer_goes_on_from_the_others_scale_and_a_new_run_does_not(job):
    def let_a_newcomer_train(step, optimizer):
        if step == 1:
            script = f"from test_torch_overflow import *; train_in_float16({str(job)!r}, 2)"
            with optimizer.paused():
                subprocess.run(
                    [sys.executable, "-c", script], cwd=Path(__file__).parent, check=True
                )

    assert train_in_float16(job, 3, let_a_newcomer_train) == -4
    assert train_in_float16(job, 2) == -5


@pytest.mark.parametrize("mode", [3, "async"])
def test_outside_lockstep_an_overflow_costs_only_its_own_step(job, mode):
    def run(worker, value):
        model, scaler = nn.Linear(1, 1, bias=False), torch.amp.GradScaler("cpu")
        nn.init.zeros_(model.weight)
        with worker:
            optimizer = pt.Optimizer(sgd(model, 1), model, worker, age_aware=False)
            for _ in optimizer.steps(range(1)):
                scaler.scale(value * model.weight.sum()).backward()
                scaler.step(optimizer)
                scaler.update()
        return scaler.get_scale()

    paceline.set_mode(mode, job)
    one, other = paceline.connect(job), paceline.connect(job)
    assert in_threads(lambda: run(one, torch.inf), lambda: run(other, 1)) == [2**15, 2**16]
    assert paceline.observe(job).read({"weight": None})["weight"] < 0


def test_a_step_that_raised_leaves_no_scale_behind(worker):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer, scaler = pt.Optimizer(sgd(model, 1), model, worker), torch.amp.GradScaler("cpu")
    for factor in optimizer.steps([1, 2]):
        optimizer.zero_grad()
        scaler.scale(factor * model.weight.sum()).backward()
        if factor == 1:
            with optimizer.register_step_pre_hook(lambda *_: 1 / 0), pytest.raises(ArithmeticError):
                scaler.step(optimizer)
            optimizer.zero_grad()
        else:
            scaler.step(optimizer)
        scaler.update()
    assert model.weight.item() == -2
