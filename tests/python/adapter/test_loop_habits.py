"""Training loops as people write them. Each runs in PyTorch and on a job, and must end alike."""

import copy
import pickle

import pytest
import torch
from loop_support import (
    BATCHES,
    IDS,
    after_steps,
    assert_alike,
    backward,
    before_steps,
    is_ours,
    loop,
    loss_of,
    sgd,
    train,
)
from torch import nn, optim
from torch.optim import swa_utils
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.data import DataLoader

HABITS = {}


def habit(function=None, **options):
    if function is None:
        return lambda it: habit(it, **options)
    HABITS[function.__name__] = function, options
    return function


def skip(optimizer):
    optimizer.skip() if is_ours(optimizer) else optimizer.zero_grad()


@habit
def accumulating(model, optimizer):
    for _ in range(2):
        for index, ids in enumerate(loop(optimizer, BATCHES[:6], accumulate=3), 1):
            (loss_of(model, ids) / 3).backward()
            if index % 3 == 0 or is_ours(optimizer):
                optimizer.step()
                optimizer.zero_grad()


@habit
def two_losses_on_one_batch(model, optimizer):
    for ids in loop(optimizer):
        optimizer.zero_grad()
        backward(optimizer, loss_of(model, ids), len(ids))
        backward(optimizer, model.ad(ids).square().mean(), len(ids), new_examples=False)
        optimizer.step()


@habit(norm=False)
def a_batch_in_unequal_parts(model, optimizer):
    for ids in loop(optimizer):
        optimizer.zero_grad()
        for part in ids.split(3) if is_ours(optimizer) else [ids]:
            backward(optimizer, loss_of(model, part), len(part), new_examples=True)
        optimizer.step()


@habit
def two_backward_passes_through_one_graph(model, optimizer):
    for ids in loop(optimizer):
        optimizer.zero_grad()
        logits = model(ids)
        logits.square().mean().backward(retain_graph=True)
        logits.sin().mean().backward()
        optimizer.step()


@habit(norm=False)
def a_gradient_that_is_zeroed_and_made_again(model, optimizer):
    for ids in before_steps(model, optimizer):
        model.zero_grad(set_to_none=False)
        loss_of(model, ids.flip(1)).backward()


@habit(norm=False)
def a_batch_of_no_examples(model, optimizer):
    for ids in loop(optimizer, [BATCHES[0], BATCHES[1][:0], BATCHES[2]]):
        optimizer.zero_grad()
        backward(optimizer, model(ids).sum() / 5, len(ids))
        optimizer.step()


@habit(norm=False)
def skipping_the_first_the_last_and_a_rejected_batch(model, optimizer):
    total = 0
    for index, ids in enumerate(loop(optimizer)):
        optimizer.zero_grad()
        loss = loss_of(model, ids)
        total = total + loss  # It keeps each batch's graph.
        if index % 3 == 0:
            skip(optimizer)
            continue
        loss.backward()
        skip(optimizer) if index == 4 else optimizer.step()
    return total


@habit
def measuring_gradients_over_a_loop(model, optimizer):
    """As for Fisher's information. Nothing is stepped on."""
    train(model, optimizer)
    model.eval()
    total = 0
    for ids in loop(optimizer):
        model.zero_grad()
        loss_of(model, ids).backward()
        total += model.top.weight.grad.square()
        skip(optimizer)
    return total


@habit
def leaving_by_break(model, optimizer):
    for index, _ in enumerate(after_steps(model, optimizer)):
        if index == 3:
            break
    return model.top.weight.tolist()


@habit
def taking_batches_with_next(model, optimizer):
    batches = iter(loop(optimizer))
    for _ in range(4):
        optimizer.zero_grad()
        loss_of(model, next(batches)).backward()
        optimizer.step()


@habit
def looking_at_a_batch_first(model, optimizer):
    kept = iter(loop(optimizer))
    next(kept)
    train(model, optimizer)


@habit
def wrapping_the_loader_once(model, optimizer):
    loader = loop(optimizer, DataLoader(IDS, 8))
    for _ in range(2):
        for ids in loader:
            optimizer.zero_grad()
            loss_of(model, ids).backward()
            optimizer.step()
    return len(loader), len(loader.dataset)


@habit(norm=False)
def an_iterator_that_reuses_its_buffer(model, optimizer):
    buffer = BATCHES[0].clone()
    batches = (buffer.copy_(each) for each in BATCHES[:6])
    for index, ids in enumerate(loop(optimizer, batches, accumulate=2)):
        (loss_of(model, ids) / 2).backward()
        if index % 2 or is_ours(optimizer):
            optimizer.step()
            optimizer.zero_grad()


@habit
def a_closure(model, optimizer):
    def closure():
        optimizer.zero_grad()
        loss = loss_of(model, ids)
        loss.backward()
        return loss

    losses = []
    for ids in loop(optimizer):  # noqa: B007
        losses.append(optimizer.step(closure))
    return losses


@habit
def clearing_by_hand(model, optimizer):
    for ids in loop(optimizer):
        for parameter in model.parameters():
            parameter.grad = None
        loss_of(model, ids).backward()
        optimizer.step()
        model.zero_grad(set_to_none=False)


@habit
def never_clearing(model, optimizer):
    for ids in loop(optimizer):
        loss_of(model, ids).backward()
        optimizer.step()
        if not is_ours(optimizer):
            optimizer.zero_grad()


@habit
def logging_norms(model, optimizer):
    return [[it.grad.norm() for it in model.parameters()] for _ in before_steps(model, optimizer)]


@habit(own_gradients=True)
def changing_its_own_gradients(model, optimizer):
    for _ in before_steps(model, optimizer):
        nn.utils.clip_grad_norm_(model.top.parameters(), 0.1)
        model.norm.weight.grad = model.norm.weight.grad.sign()


@habit
def a_hook_on_a_dense_gradient(model, optimizer):
    model.top.weight.register_hook(lambda gradient: gradient.clamp(-0.1, 0.1))
    train(model, optimizer)


@habit
def a_gradient_penalty_on_rows(model, optimizer):
    for ids in loop(optimizer):
        optimizer.zero_grad()
        rows = model.user(ids).flatten(1)
        loss = model.top(rows).tanh().mean()
        (slope,) = torch.autograd.grad(loss, rows, create_graph=True)
        (loss + slope.square().sum()).backward()
        optimizer.step()


@habit
def step_hooks_run_once_and_in_order(model, optimizer):
    calls = []
    optimizer.register_step_pre_hook(lambda it, *_: calls.append(float(it is optimizer)))
    optimizer.register_step_pre_hook(lambda *_: calls.append(model.top.bias.grad.item()))
    optimizer.register_step_post_hook(lambda *_: calls.append(model.top.bias.item()))
    optimizer.register_step_post_hook(lambda *_: calls.append(-1.0)).remove()
    with register_optimizer_step_pre_hook(lambda *_: calls.append(2.0)):
        train(model, optimizer)
    return calls


@habit
def validating_in_inference_mode(model, optimizer):
    losses = []
    for ids in after_steps(model, optimizer):
        with torch.inference_mode():
            losses.append(loss_of(model.eval(), ids).item())
        model.train()
    return losses


@habit
def pausing_amid_an_accumulation(model, optimizer):
    losses = []
    for index, ids in enumerate(loop(optimizer, BATCHES[:6], accumulate=3), 1):
        (loss_of(model, ids) / 3).backward()
        if index % 3 == 0 or is_ours(optimizer):
            optimizer.step()
            optimizer.zero_grad()
        with optimizer.paused() if is_ours(optimizer) else torch.no_grad(), torch.no_grad():
            losses.append(model.user.weight.sum() + model.top.weight.sum())
    return losses


@habit
def weight_averaging(model, optimizer):
    average = swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.5))
    schedule = swa_utils.SWALR(optimizer, 0.01, anneal_epochs=3)
    for _ in after_steps(model, optimizer, scheduler=schedule):
        schedule.step()
        average.update_parameters(model)
    return average.eval()(IDS), pickle.loads(pickle.dumps(schedule)).last_epoch


@habit
def freezing_and_thawing_within_a_batch(model, optimizer):
    for index, ids in enumerate(loop(optimizer)):
        model.user.requires_grad_(index % 3 != 1)
        model.top.requires_grad_(index % 2 == 1)
        optimizer.zero_grad()
        loss_of(model, ids).backward()
        optimizer.step()


@habit(make=lambda model: optim.Adagrad(model.top.parameters(), 0.1))
def adding_a_group_within_a_loop(model, optimizer):
    if torch.__version__ < (2, 9):
        pytest.skip("PyTorch's own Adagrad fails on a group that is added")
    for index, _ in enumerate(after_steps(model, optimizer)):
        model.zero_grad()
        if index == 2:
            optimizer.add_param_group({"params": model.user.parameters(), "lr": 0.3})


def in_groups(model):
    top = {"params": model.top.parameters(), "lr": 0.01, "weight_decay": 0.5}
    rest = [*model.user.parameters(), *model.norm.parameters()]
    rest = {"params": rest, "initial_accumulator_value": 5.0}  # PyTorch never looks at this one.
    return optim.Adagrad([top, rest], lr=0.3, initial_accumulator_value=0.5)


@habit(make=lambda model: optim.SGD([{"params": it.parameters()} for it in model.children()], 0.1))
def changing_rates_and_groups_between_loops(model, optimizer):
    groups = optimizer.param_groups
    groups[0]["lr"], groups[1]["lr"] = 0, 0.3
    train(model, optimizer)
    groups[1]["params"].append(groups[3]["params"].pop())
    groups[0]["lr"] = 0.01
    train(model, optimizer)


@habit
def saving_and_loading_the_optimizer(model, optimizer):
    train(model, optimizer)
    optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    optimizer.state.clear()  # Plain SGD has none.
    optimizer.param_groups[0]["lr"] = 0.02
    train(model, optimizer)


@habit(reduction="sum", make=lambda model: sgd(model, 0.01))
def a_loss_that_is_a_sum(model, optimizer):
    for index, ids in enumerate(loop(optimizer, accumulate=2), 1):
        backward(optimizer, loss_of(model, ids) * len(ids), len(ids))
        if index % 2 == 0 or index == len(BATCHES) or is_ours(optimizer):
            optimizer.step()
            optimizer.zero_grad()


HABITS["groups_with_their_own_options"] = train, {"make": in_groups}
HABITS["maximizing"] = train, {"make": lambda model: sgd(model, 0.01, maximize=True)}
HABITS["a_rate_that_is_a_tensor"] = train, {"make": lambda model: sgd(model, torch.tensor(0.1))}


@pytest.mark.parametrize("name", HABITS)
def test_a_script_ends_as_in_pytorch(worker, name):
    script, options = HABITS[name]
    assert_alike(worker, script, **options)


def compiled(function):
    return torch.compile(function, backend="aot_eager")


def learn(model, optimizer, ids):
    loss_of(model, ids).backward()
    optimizer.step()


COMPILED = {
    "model": lambda model, optimizer, ids: learn(compiled(model), optimizer, ids),
    "step": compiled(learn),
    "autograd": torch._dynamo.config.patch(compiled_autograd=True)(
        lambda model, optimizer, ids: (
            compiled(lambda: loss_of(model, ids).backward())(),
            optimizer.step(),
        )
    ),
}


@pytest.mark.parametrize("part", COMPILED)
def test_compiled_code_trains(worker, part):
    if part == "autograd" and torch.__version__ < "2.12":
        pytest.skip("compiled autograd fails one of its own guards there")

    def script(model, optimizer):
        torch.compiler.reset()
        for ids in loop(optimizer, BATCHES[:3]):
            optimizer.zero_grad()
            (COMPILED[part] if is_ours(optimizer) else learn)(model, optimizer, ids)

    assert_alike(worker, script)
