"""Under a GradScaler, one worker's overflow skips the step for all, as under DDP."""

import pytest
import torch
from torch import nn
from torch.nn.utils import clip_grad_norm_
from torch.testing import assert_close
from torch_support import in_threads, lockstep_job, lone_worker, loop, sgd  # noqa: F401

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
