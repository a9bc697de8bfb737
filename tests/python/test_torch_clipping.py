"""Several workers clip their mean gradient, as under DDP, or are told what to write."""

import copy

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import clip_grad_norm_, clip_grad_value_
from torch.testing import assert_close
from torch_support import in_threads

import paceline
import paceline.torch as pt

STEPS = 6
IDS = torch.randint(6, (STEPS, 2, 5), generator=torch.Generator().manual_seed(0))


def new_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Embedding(6, 3), nn.Linear(3, 1))


def loss_of(model, step, rank=slice(None)):
    return model(IDS[step, rank]).square().mean() * (30 if step == 4 else 1)


def alone(edit):
    """On the joined batches, as DDP trains."""
    model = new_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for step in range(STEPS):
        optimizer.zero_grad()
        loss_of(model, step).backward()
        edit(list(model.parameters()))
        optimizer.step()
    return model.state_dict()


@pytest.fixture
def in_pair(up):
    def train(edit=len, convert=True, **options):
        def run(rank):
            model, optimizer = models[rank], optimizers[rank]
            with optimizer.worker:
                for step in optimizer.steps(range(STEPS)):
                    optimizer.zero_grad(set_to_none=step % 2 == 0)
                    loss_of(model, step, rank).backward()
                    edit(list(model.parameters()))
                    optimizer.step()
                return model.state_dict()

        cluster = up(mode="lockstep", shards=2)
        workers = [cluster.connect(name) for name in "ab"]
        models = [pt.convert(new_model()) if convert else new_model() for _ in workers]
        optimizers = [
            pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker, **options)
            for model, worker in zip(models, workers, strict=True)
        ]
        return in_threads(lambda: run(0), lambda: run(1))[0]

    return train


def test_clip_norm_clips_the_mean_with_its_rows(in_pair):
    assert_close(in_pair(clip_norm=0.3), alone(lambda it: clip_grad_norm_(it, 0.3)))


def test_clip_value_clips_the_mean_with_its_rows(in_pair):
    assert_close(in_pair(clip_value=0.05), alone(lambda it: clip_grad_value_(it, 0.05)))


def test_auto_clips_at_twice_the_running_norm(in_pair):
    norms = []

    def clip(parameters):
        limit = 2 * np.mean(norms) if norms else np.inf
        norms.append(min(clip_grad_norm_(parameters, limit).item(), limit))

    assert_close(in_pair(clip_norm="auto"), alone(clip))
    assert norms[4] == 2 * np.mean(norms[:4])


def by_hand(parameters):
    norm = sum(each.grad.data.norm().item() ** 2 for each in parameters) ** 0.5
    for each in parameters:
        each.grad *= min(1, 0.3 / norm)


def replacing(parameters):
    parameters[1].grad = parameters[1].grad / parameters[1].grad.norm()


def through_data(parameters):
    parameters[1].grad.data = parameters[1].grad.data.sign()


def outside_pytorch(gradient):
    values = np.asarray(gradient)
    values /= np.abs(values).max()


def between_backward_passes(parameters):
    outside_pytorch(parameters[1].grad)
    parameters[1].sum().backward()


CLIPS = {
    "numpy": lambda it: outside_pytorch(it[1].grad),
    "numpy of a view": lambda it: outside_pytorch(it[1].grad.detach().view(-1).numpy()),
    "numpy of rows": lambda it: outside_pytorch(it[0].grad),
    "numpy between backward passes": between_backward_passes,
    "dlpack": lambda it: torch.from_dlpack(it[1].grad.detach()).clamp_(-0.01, 0.01),
    "norm": lambda it: clip_grad_norm_(it, 0.3),
    "rows": lambda it: clip_grad_norm_(it[0], 0.3),
    "foreach": lambda it: clip_grad_norm_(it[1:], 0.3, foreach=True),
    "value": lambda it: clip_grad_value_(it[1:], 0.05),
    "clamp": lambda it: it[1].grad.data.clamp_(-1, 1),
    "out": lambda it: torch.clamp(it[1].grad, -1, 1, out=it[1].grad),
    "view": lambda it: it[1].grad.t().reshape(-1).clamp_(-1, 1),
    "by hand": by_hand,
    "replacing": replacing,
    "through data": through_data,
}


@pytest.mark.parametrize("clip", CLIPS)
def test_clipping_in_the_loop_is_refused_and_names_the_option(in_pair, clip):
    with pytest.raises(ValueError, match="clip_norm=X"):
        in_pair(CLIPS[clip])


def test_what_commutes_with_the_mean_is_allowed_and_may_be_logged(in_pair):
    logged = []

    def edit(parameters):
        for each in parameters:
            each.grad /= 2
            each.grad.data.mul_(0.9)
        _, weight, bias = parameters
        weight.grad[:, 0] = 0
        weight.grad.add_(weight.detach(), alpha=0.1)
        bias.grad = bias.grad * 3
        logged.append([copy.deepcopy(bias.grad), f"{weight.grad.norm():.2f} {weight.grad}"])

    assert_close(in_pair(edit), alone(edit))
    assert type(logged[0][0]) is torch.Tensor


def test_numpy_may_read_a_gradient_and_change_a_copy(in_pair):
    def edit(parameters):
        for each in parameters:
            np.linalg.norm(each.grad.cpu().numpy())
            each.grad.clone().numpy().sort()
        parameters[1].sum().backward()

    assert_close(in_pair(edit), alone(edit))


@pytest.mark.parametrize("limit", [0, -1, float("nan"), float("inf"), "Auto", True])
def test_a_limit_that_is_no_norm_is_refused(up, limit):
    with up().connect("w") as worker, pytest.raises(ValueError, match="clip_norm must be"):
        worker.begin().push(clip_norm=limit)


def test_the_norm_spans_means_and_sums_and_outlives_a_restart_and_a_rollback(up, tmp_path):
    def push(size):
        with cluster.connect("w") as worker:
            rule = paceline.SGD(lr=1)
            mean = worker.dense("mean", 1, optimizer=rule, reduce="mean")
            rows, counts = worker.sparse("rows", 1, optimizer=rule), worker.dense("counts", 1)
            updates = {mean: [6 * size], rows: ([7, 7], [2 * size] * 2), counts: [100]}
            worker.begin().push(updates, examples=2, clip_norm="auto")
        read = paceline.observe(cluster.job).read({"mean": None, "rows": [7], "counts": None})
        return [read[name].item() for name in ("mean", "rows", "counts")]

    cluster = up(mode="lockstep", shards=2)
    assert push(1) == [-3, -4, 100]
    cluster.run("checkpoint", tmp_path / "saved")
    assert push(50) == pytest.approx([-9, -12, 200])
    cluster.run("down")
    cluster.run("up")
    assert push(50) == pytest.approx([-18, -24, 300])
    cluster.run("restore", tmp_path / "saved", "--replace")
    assert push(50) == pytest.approx([-9, -12, 200])
