"""Ranks in lockstep get the result of one process on the joined batches."""

import multiprocessing
import os
import pickle
import threading
import time

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from loop_support import (
    IDS,
    Model,
    a_pass,
    assert_job_has,
    backward,
    loop,
    loss_of,
    on_ranks,
    sgd,
    train,
    train_pass,
    trained_alone,
    wrap,
)
from torch import nn, optim
from torch.amp import GradScaler
from torch.nn.utils import clip_grad_norm_, clip_grad_value_
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

JOINED = IDS[:32].split(8)


def in_pair(job, script, make=sgd, **options):
    """Runs script(model, optimizer, rank) on two ranks, which both have every step."""
    barrier = threading.Barrier(2)

    def run(worker, rank):
        own = {name: it() if callable(it) else it for name, it in options.items()}
        model, optimizer = wrap(worker, make, norm=False, rank=rank, workers=2, **own)
        barrier.wait(60)
        return script(model, optimizer, rank, *[own["scaler"]] if "scaler" in own else [])

    return on_ranks(job, run)


def halves(rank):
    return [each.split(4)[rank] for each in JOINED]


def two_optimizers(model):
    rows = optim.Adagrad([model.user.weight, model.ad.weight], 0.1)
    return [optim.Adam(model.top.parameters(), 0.05), rows]


def test_unequal_batches_under_two_optimizers_and_their_schedulers(job):
    def script(model, optimizer, rank):
        schedulers = [optim.lr_scheduler.ExponentialLR(it, 0.5) for it in optimizer._inner]
        batches = [each.split([3, 5])[rank] for each in JOINED]
        for ids in optimizer.steps(batches, scheduler=schedulers):
            optimizer.backward(loss_of(model, ids), len(ids))
            optimizer.step()
            for each in schedulers:
                each.step()

    in_pair(job, script, two_optimizers)
    model, optimizers = wrap(None, two_optimizers, norm=False)
    for ids in JOINED:
        model.zero_grad()
        loss_of(model, ids).backward()
        for each in optimizers:
            each.step()
            each.param_groups[0]["lr"] /= 2
    assert_job_has(job, model)


@pytest.mark.parametrize("between", ["nothing", "edit", "slow edit", "barrier"])
def test_a_rank_with_fewer_batches_is_awaited_in_a_second_loop(job, between):
    def script(model, optimizer, rank):
        optimizer.worker.barrier("loops", 0)
        train(model, optimizer, halves(rank)[2 * rank :], counts=True)
        if "edit" in between:
            time.sleep(rank * (between == "slow edit"))
            with optimizer.editing("decay"):
                model.user.weight.data.mul_(0.5)
        elif between == "barrier":
            optimizer.worker.barrier("loops", 1)
        time.sleep(0.5 * rank)
        clocks = []
        for ids in optimizer.steps(halves(rank)):
            clocks.append(optimizer.clock)
            optimizer.backward(loss_of(model, ids), len(ids))
            optimizer.step()
        return clocks

    assert in_pair(job, script, run="day") == [[4, 5, 6, 7]] * 2


@pytest.mark.parametrize("source", ["pass", "loader"])
def test_batches_weigh_as_their_examples(job, source):
    def script(model, optimizer, rank):
        if source == "pass":
            return train_pass(model, optimizer, a_pass(items=8))
        return train(model, optimizer, DataLoader(IDS[:8].split(5)[rank], 5))

    in_pair(job, script)
    assert_job_has(job, trained_alone([IDS[:8]], norm=False))


def test_ranks_whose_shares_end_amid_a_group_train_every_item(job):
    """Four batches make a step, in passes of which each rank gets three or four."""

    def script(model, optimizer, rank):
        for epoch in range(3):
            for items in optimizer.steps(a_pass(f"epoch {epoch}"), accumulate=4):
                (loss_of(model, IDS[items]) / 4).backward()
                optimizer.step()
            meeting.wait(60)

    meeting = threading.Barrier(2)
    in_pair(job, script)
    assert_job_has(job, trained_alone([IDS] * 3, norm=False))


def at_twice_the_running_norm():
    def clip(parameters):
        limit = 2 * np.mean(norms) if norms else np.inf
        norms.append(min(clip_grad_norm_(parameters, limit).item(), limit))

    norms = []
    return clip


@pytest.mark.parametrize(
    ("option", "clip"),
    [
        ({"clip_norm": 0.3}, lambda it: clip_grad_norm_(it, 0.3)),
        ({"clip_value": 0.05}, lambda it: clip_grad_value_(it, 0.05)),
        ({"clip_norm": "auto"}, at_twice_the_running_norm()),
    ],
)
def test_clipping_is_of_the_mean_with_its_rows(job, option, clip):
    def steps(model, optimizer, batches):
        for index, ids in enumerate(loop(optimizer, batches)):
            optimizer.zero_grad()
            backward(optimizer, loss_of(model, ids), len(ids))
            backward(
                optimizer, loss_of(model, ids) * 30 * (index == 2), len(ids), new_examples=False
            )
            yield
            optimizer.step()

    in_pair(job, lambda model, it, rank: list(steps(model, it, halves(rank))), **option)
    model, optimizer = wrap(None, norm=False)
    for _ in steps(model, optimizer, JOINED):
        clip(list(model.parameters()))
    assert_job_has(job, model)


@pytest.mark.parametrize(
    ("kind", "examples", "option", "clips"),
    [
        (pt.KLShampoo, 32_768, {}, True),
        (pt.Shampoo, 32_767, {}, False),
        (pt.Shampoo, 32_768, {"clip_norm": None}, False),
        (optim.Adam, 32_768, {}, False),
    ],
)
def test_only_shampoo_in_large_clocks_is_clipped_by_default(job, kind, examples, option, clips):
    def make(model):
        return kind(model.top.parameters(), 0.01, eps=1e-3)

    def script(model, optimizer, batches, clip=None):
        for index, ids in enumerate(loop(optimizer, batches[:2])):  # Before any roots apply.
            optimizer.zero_grad()
            backward(optimizer, loss_of(model, ids) * (30 if index == 1 else 1), examples)
            if clip:
                clip(list(model.top.parameters()))
            optimizer.step()

    in_pair(job, lambda model, it, rank: script(model, it, halves(rank)), make, **option)
    model, optimizer = wrap(None, make, norm=False)
    script(model, optimizer, JOINED, at_twice_the_running_norm() if clips else None)
    assert_job_has(job, model)


@pytest.mark.parametrize("everyone", [True, False])
def test_a_skip_says_whether_it_is_for_everyone(job, everyone):
    def script(model, optimizer, rank):
        for index, ids in enumerate(optimizer.steps(halves(rank))):
            optimizer.backward(loss_of(model, ids), len(ids))
            if (index, rank) != (1, 1):
                optimizer.step()
                continue
            with pytest.raises(paceline.InvalidArgument, match=r"everyone=True.*everyone=False"):
                optimizer.skip()
            optimizer.skip(everyone=everyone)

    in_pair(job, script)
    second = [] if everyone else [halves(0)[1]]
    assert_job_has(job, trained_alone([JOINED[0], *second, *JOINED[2:]], norm=False))


def scaled(model, optimizer, scaler, batches, overflows_at, unscales=False):
    scales = []
    for index, ids in enumerate(batches):
        scales.append(scaler.get_scale())
        optimizer.zero_grad()
        loss = loss_of(model, ids) * (torch.inf if index == overflows_at else 1)
        backward(optimizer, scaler.scale(loss), len(ids))
        if unscales:
            scaler.unscale_(optimizer)
            scales += [
                model.top.bias.grad.nan_to_num(0, 0, 0).item(),
                model.user.weight.grad.norm().nan_to_num(0, 0).item(),
            ]
        scaler.step(optimizer)
        scaler.update()
    return [*scales, scaler.get_scale()]


def new_scaler():
    return GradScaler("cpu", growth_interval=2)


def test_one_ranks_overflow_skips_the_step_and_lowers_the_scale_for_all(job):
    def script(model, optimizer, rank, scaler):
        return scaled(model, optimizer, scaler, optimizer.steps(halves(rank)), rank or None)

    scales = in_pair(job, script, scaler=new_scaler)
    model, optimizer = wrap(None, norm=False)
    assert scales == [scaled(model, optimizer, new_scaler(), JOINED, 1)] * 2
    assert_job_has(job, model)


@pytest.mark.parametrize("mode", ["lockstep", "async"])
def test_an_overflowed_step_keeps_its_statistics_and_runs_no_hooks(job, worker, mode):
    def script(worker):
        scaler, calls = new_scaler(), []
        model, optimizer = wrap(worker, scaler=scaler)
        optimizer.register_step_pre_hook(lambda *_: calls.append(model.top.bias.grad.item()))
        optimizer.register_step_post_hook(lambda *_: worker and optimizer.ticket.wait())
        batches = optimizer.steps(JOINED) if worker else JOINED
        seen = scaled(model, optimizer, scaler, batches, 3, unscales=True)
        return model, [*seen, *calls, pickle.loads(pickle.dumps(scaler)).get_scale()]

    paceline.set_mode(mode, job)
    (_, ours), (model, theirs) = script(worker), script(None)
    assert ours == pytest.approx(theirs, rel=1e-4)
    assert_job_has(job, model)


def test_a_scale_stays_through_a_group_whenever_the_script_updates_it(worker):
    scaler = GradScaler("cpu", 4, growth_interval=1)
    model, optimizer = wrap(worker, lambda it: sgd(it.user), norm=False, scaler=scaler)
    batches = optimizer.steps(IDS[:32].split(4), accumulate=2)
    assert scaled(model, optimizer, scaler, batches, 2) == [4, 4, 8, 8, 4, 4, 8, 8, 16]
    theirs, plain = wrap(None, lambda it: sgd(it.user, 0.2), norm=False)
    train(theirs, plain, [JOINED[0], *JOINED[2:]])
    assert_job_has(worker.job, theirs)


@pytest.mark.parametrize("unscales", [False, True])
def test_a_skip_of_an_overflow_lowers_the_scale(worker, unscales):
    scaler, scales = GradScaler("cpu", 8), []
    model, optimizer = wrap(worker, scaler=scaler)
    for index, ids in enumerate(optimizer.steps(JOINED)):
        scales.append(scaler.get_scale())
        scaler.scale(loss_of(model, ids) * (torch.inf if index < 2 else 1)).backward()
        if unscales:
            scaler.unscale_(optimizer)
            optimizer.zero_grad()
            scaler.update()
        optimizer.skip(everyone=index != 1)
    assert scales == [8, 4, 2, 2]


def test_a_newcomer_goes_on_from_the_others_scale(job, worker):
    scalers = GradScaler("cpu", 8), GradScaler("cpu", 1024)
    model, optimizer = wrap(worker, scaler=scalers[0])
    scaled(model, optimizer, scalers[0], optimizer.steps(JOINED[:1]), 0)
    with optimizer.paused(), paceline.connect(job) as newcomer:
        model, optimizer = wrap(newcomer, scaler=scalers[1], rank=1, workers=1)
        assert scaled(model, optimizer, scalers[1], optimizer.steps(JOINED[:1]), None) == [4, 4]


def test_a_scaler_must_make_the_step_and_the_operator_sees_no_scale(worker, monkeypatch):
    def spy(step, *updates, **options):
        reported.append(options["loss"])
        return push(step, *updates, **options)

    reported, push, scaler = [], paceline.Step.push, new_scaler()
    monkeypatch.setattr(paceline.Step, "push", spy)
    model, optimizer = wrap(worker, scaler=scaler)
    for ids in optimizer.steps(JOINED[:1], accumulate=2):
        loss = loss_of(model, ids)
        optimizer.backward(scaler.scale(loss / 2), len(ids))
        with pytest.raises(paceline.InvalidArgument, match=r"scaler\.step\(optimizer\)"):
            optimizer.step()
        scaler.step(optimizer)
    assert reported == [pytest.approx(loss.item())]


def distributed_rank(job, store, rank):
    def train(batches, logs, group=None, delay=0):
        dist.barrier()
        time.sleep(delay)
        for _ in optimizer.steps(batches):
            optimizer.backward(loss_of(model, IDS), len(IDS))
            if logs:
                dist.all_reduce(torch.ones(1), group=group)
            optimizer.step()

    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=2)
    with paceline.connect(job) as worker:
        wrapper = nn.parallel.DistributedDataParallel(Model())
        with pytest.raises(paceline.InvalidArgument, match="Take it off"):
            pt.Optimizer(sgd(wrapper), wrapper, worker)
        model, optimizer = wrap(worker, workers=2, resume=False)
        train(a_pass("quiet"), logs=False)
        train(JOINED, logs=True)
        both, alone = dist.new_group([0, 1]), [dist.new_group([each]) for each in range(2)]
        train(a_pass("alone"), logs=True, group=alone[rank])
        for name, group in (("logged in a group", both), ("logged", None)):
            with pytest.raises(paceline.InvalidArgument, match="all_reduce"):
                train(a_pass(name), logs=True, group=group)
        with pytest.raises(paceline.InvalidArgument, match="all_reduce"):
            train(a_pass("rank 1 is late"), logs=True, group=both, delay=rank / 2)
    dist.destroy_process_group()


def test_a_collective_in_a_pass_and_a_ddp_wrapper_are_refused(job, tmp_path):
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        pool.starmap(distributed_rank, [(job, tmp_path / "store", rank) for rank in range(2)], 1)


def saving_rank(job, folder, rank):
    def save(name):
        return dcp.async_save({"value": torch.ones(1)}, checkpoint_id=folder / name)

    def train(name, get_save):
        for _ in optimizer.steps(a_pass(name)):
            get_save().result()
            loss_of(model, IDS).backward()
            optimizer.step()

    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=2)
    with paceline.connect(job) as worker:
        model, optimizer = wrap(worker)
        dist.barrier()
        earlier = save("earlier")
        train("after a save", lambda: earlier)
        earlier.result()
        dist.barrier()
        with pytest.raises(paceline.InvalidArgument, match="ran a collective"):
            train("with saves", lambda: save("within"))
    dist.destroy_process_group()


def test_an_async_save_is_refused_only_if_a_pass_begins_it(job, tmp_path):
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        pool.starmap(saving_rank, [(job, tmp_path, rank) for rank in range(2)], 1)
