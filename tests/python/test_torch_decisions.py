"""With several workers, a loop may log its own gradient, but not decide by it."""

import pytest
import torch
from torch import nn
from torch.nn.utils import get_total_norm
from torch.testing import assert_close
from torch_support import in_threads

import paceline.torch as pt

IDS = torch.randint(6, (6, 2, 5), generator=torch.Generator().manual_seed(0))
CLEARINGS = {
    "optimizer": lambda _, optimizer: optimizer.zero_grad(),
    "model": lambda model, _: model.zero_grad(),
    "in place": lambda model, _: model.zero_grad(set_to_none=False),
}


def new_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Embedding(6, 3), nn.Linear(3, 1))


def norm_after_backward(model, ids, factor=1.0):
    (model(ids).square().mean() * factor).backward()
    return get_total_norm([each.grad for each in model.parameters()])


@pytest.fixture
def in_pair(up):
    def train(body, mode="lockstep", **options):
        def run(rank):
            with optimizers[rank].worker:
                for at in optimizers[rank].steps(range(len(IDS))):
                    body(models[rank], optimizers[rank], at, IDS[at, rank])
                return models[rank].state_dict()

        cluster = up(mode=mode)
        workers = [cluster.connect(name) for name in "ab"]
        models = [pt.convert(new_model()) for _ in workers]
        optimizers = [
            pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker, **options)
            for model, worker in zip(models, workers, strict=True)
        ]
        return in_threads(lambda: run(0), lambda: run(1))[0]

    return train


def alone(body):
    model = new_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for at, ids in enumerate(IDS):
        body(model, optimizer, at, ids)
    return model.state_dict()


def skipping(spike, clear=CLEARINGS["optimizer"], clears_first=True):
    def body(model, optimizer, at, ids):
        if clears_first:
            clear(model, optimizer)
        if norm_after_backward(model, ids, spike if at == 1 else 1) < 100:
            optimizer.step()
        if not clears_first:
            clear(model, optimizer)

    return body


@pytest.mark.parametrize("clears_first", [True, False])
@pytest.mark.parametrize("clearing", CLEARINGS)
def test_skipping_by_the_own_norm_is_refused(in_pair, clearing, clears_first):
    with pytest.raises(ValueError, match="skip_alone=True"):
        in_pair(skipping(1e4, CLEARINGS[clearing], clears_first))


def test_skipping_may_be_accepted(in_pair):
    assert_close(in_pair(skipping(1e4), skip_alone=True), alone(skipping(1e4)))


def test_under_a_bound_only_an_overflow_is_skipped_alone(in_pair):
    weights = in_pair(skipping(torch.inf, clears_first=False), mode=1)
    assert all(each.isfinite().all() for each in weights.values())
    with pytest.raises(ValueError, match="skip_alone=True"):
        in_pair(skipping(1e4), mode=1)


def test_a_rate_from_the_own_norm_is_refused(in_pair):
    def body(model, optimizer, _, ids):
        optimizer.zero_grad()
        optimizer.param_groups[0]["lr"] = 0.01 / norm_after_backward(model, ids).item()
        optimizer.step()

    with pytest.raises(ValueError, match="set it before backward"):
        in_pair(body)


def test_norms_may_be_logged_around_accumulation_probes_and_a_schedule(in_pair):
    def body(model, optimizer, at, ids):
        optimizer.param_groups[0]["lr"] = 0.01 / (1 + at)
        if at % 3 == 0:
            norm_after_backward(model, ids, 7)
            model.zero_grad()
        norm_after_backward(model, ids)
        if at % 3 == 2:
            optimizer.step()
            model[1].weight.grad.norm()
            optimizer.zero_grad()

    assert_close(in_pair(body), alone(body))


@pytest.mark.parametrize("kind", [torch.optim.SGD, torch.optim.Adagrad])
def test_another_optimizer_cannot_step_a_table_and_is_told_so(up, kind):
    model = pt.convert(new_model())
    with up().connect("w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker)
        for ids in optimizer.steps(IDS[:1]):
            model(ids).sum().backward()
            with pytest.raises(ValueError, match="and no other"):
                kind(model.parameters(), 0.01).step()
