"""Hooks, compilers and state around step() give PyTorch's result, or are refused."""

import copy
from collections import defaultdict

import pytest
import torch
from torch import nn, optim
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.testing import assert_close

import paceline.torch as pt

BATCHES = list(torch.randint(8, (4, 5), generator=torch.Generator().manual_seed(0)))


@pytest.fixture
def worker(up):
    with up(mode="lockstep", shards=1).connect("w") as worker:
        yield worker


def new_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Embedding(8, 3), nn.Linear(3, 1))


def sgd(model):
    return optim.SGD(model.parameters(), 0.1)


def plain(model, optimizer):
    def step(ids):
        model(ids).square().mean().backward()
        optimizer.step()

    return step


def train(worker, make_optimizer=sgd, make_step=plain):
    torch.compiler.reset()
    model = pt.convert(new_model()) if worker else new_model()
    optimizer = make_optimizer(model)
    if worker:
        optimizer = pt.Optimizer(optimizer, model, worker)
    step = make_step(model, optimizer)
    for ids in optimizer.steps(BATCHES) if worker else BATCHES:
        optimizer.zero_grad()
        step(ids)
    return copy.deepcopy(model.state_dict())


@pytest.mark.skipif(torch.__version__ < "2.12", reason="it fails one of its own guards there")
def test_compiled_autograd_trains_the_rows(worker):
    def make_step(model, optimizer):
        @torch.compile(backend="aot_eager")
        def backward(ids):
            model(ids).square().mean().backward()

        return lambda ids: (backward(ids), optimizer.step())

    with torch._dynamo.config.patch(compiled_autograd=True):
        assert_close(train(worker, sgd, make_step), train(None))


@pytest.mark.parametrize("whole", [False, True])
def test_a_compiled_step_trains(worker, whole):
    def make_step(model, optimizer):
        if whole:
            return torch.compile(plain(model, optimizer), backend="aot_eager")
        step = torch.compile(lambda: optimizer.step(), backend="aot_eager")
        return lambda ids: (model(ids).square().mean().backward(), step())

    def adagrad(model):
        return optim.Adagrad(model.parameters(), 0.1)

    assert_close(train(worker, adagrad, make_step), train(None, adagrad))


def test_every_step_hook_runs_once_in_order_on_unscaled_gradients(worker):
    def run(worker):
        calls = []

        def make_optimizer(model):
            def clip(*_):
                calls.append(round(nn.utils.clip_grad_norm_(model.parameters(), 0.1).item(), 4))

            optimizer = sgd(model)
            optimizer.register_step_pre_hook(clip)
            optimizer.register_step_post_hook(
                lambda *_: calls.append(round(model[1].bias.item(), 4))
            )
            return optimizer

        def make_step(model, optimizer):
            optimizer.register_step_pre_hook(lambda it, *_: calls.append(it is optimizer))
            optimizer.register_step_post_hook(lambda *_: calls.append("removed")).remove()
            scaler = torch.amp.GradScaler("cpu")

            def step(ids):
                overflow = torch.inf if ids is BATCHES[1] else 1
                scaler.scale(model(ids).square().mean() * overflow).backward()
                scaler.step(optimizer)
                scaler.update()

            return step

        with register_optimizer_step_pre_hook(lambda *_: calls.append("global")):
            return train(worker, make_optimizer, make_step), calls

    (ours, our_calls), (theirs, their_calls) = run(worker), run(None)
    assert_close(ours, theirs)
    assert our_calls == their_calls


RESETS = {
    "clear": lambda optimizer, _: optimizer.state.clear(),
    "replace": lambda optimizer, _: setattr(optimizer, "state", defaultdict(dict)),
    "pop": lambda optimizer, weight: optimizer.state.pop(weight, None),
    "reach": lambda optimizer, weight: optimizer.state[weight]["sum"].zero_(),
}


@pytest.mark.parametrize("reset", RESETS)
@pytest.mark.parametrize("of_inner", [False, True])
def test_resetting_the_servers_state_is_refused(worker, reset, of_inner):
    model = pt.convert(new_model())
    inner = optim.Adagrad(model.parameters(), 0.1)
    optimizer = pt.Optimizer(inner, model, worker)
    optimizer.state.clear()  # There is none yet.
    optimizer.load_state_dict(optimizer.state_dict())

    def run():
        for ids in optimizer.steps(BATCHES):
            optimizer.zero_grad()
            plain(model, optimizer)(ids)
            RESETS[reset](inner if of_inner else optimizer, model[1].weight)

    with pytest.raises(ValueError, match="on its job's servers"):
        run()


def test_an_optimizer_without_state_may_be_cleared(worker):
    def make_step(model, optimizer):
        return lambda ids: (plain(model, optimizer)(ids), optimizer.state.clear())

    assert_close(train(worker, sgd, make_step), train(None))


def test_adagrad_starts_from_the_optimizers_accumulator_and_not_a_groups(worker):
    def adagrad(model):
        group = {"params": model.parameters(), "initial_accumulator_value": 5.0}
        return optim.Adagrad([group], 0.1, initial_accumulator_value=0.5)

    assert_close(train(worker, adagrad), train(None, adagrad))


@pytest.mark.skipif(not hasattr(optim, "Muon"), reason="PyTorch has it from 2.9")
def test_an_unknown_optimizer_is_refused_with_advice(worker):
    with pytest.raises(ValueError, match=r"not Muon.*such as AdamW"):
        train(worker, lambda model: optim.Muon([model[1].weight]))
