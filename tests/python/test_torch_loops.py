"""Training loops as people write them. Each runs in PyTorch and on a job, and must end alike."""

import copy
import gc
import io
import weakref
from functools import partial

import pytest
import torch
from torch import nn
from torch.nn.utils import parametrizations, prune
from torch.optim import swa_utils
from torch.utils.data import DataLoader
from torch_support import assert_alike, backward, in_threads, lockstep_job, lone_worker, loop, sgd  # noqa: F401

import paceline
import paceline.torch as pt

BATCHES = torch.randint(8, (7, 5, 2), generator=torch.Generator().manual_seed(0))
SCRIPTS = []


def script(function):
    SCRIPTS.append(function)
    return function


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.user, self.ad = nn.Embedding(8, 3), nn.Embedding(8, 3)
        self.norm, self.top = nn.BatchNorm1d(6), nn.Linear(6, 1)

    def forward(self, ids):
        return self.top(self.norm(torch.cat([self.user(ids[:, 0]), self.ad(ids[:, 1])], 1)))


def loss_of(model, ids):
    return (model(ids) - ids[:, :1] / 8).square().mean()


def steps(model, optimizer, batches=BATCHES):
    """Yields between backward() and step()."""
    for ids in loop(optimizer, batches):
        optimizer.zero_grad()
        loss_of(model, ids).backward()
        yield ids
        optimizer.step()


def stepped(model, optimizer, batches=BATCHES):
    """Yields after step()."""
    for ids in loop(optimizer, batches):
        optimizer.zero_grad()
        loss_of(model, ids).backward()
        optimizer.step()
        yield ids


def epoch(model, optimizer):
    list(stepped(model, optimizer))


@script
def accumulating_over_epochs_and_stepping_on_the_rest(model, optimizer):
    for _ in range(2):
        for index, ids in enumerate(loop(optimizer, BATCHES)):
            backward(optimizer, loss_of(model, ids) / 3, len(ids))
            if index % 3 == 2:
                optimizer.step()
                optimizer.zero_grad()
    optimizer.step()


@script
def clipping_after_a_counted_backward(model, optimizer):
    norms = []
    for ids in loop(optimizer, BATCHES):
        optimizer.zero_grad()
        backward(optimizer, loss_of(model, ids), len(ids))
        norms.append(nn.utils.clip_grad_norm_(model.parameters(), 0.5))
        optimizer.step()
    return norms


@script
def logging_gradient_norms_after_the_step(model, optimizer):
    return [[it.grad.norm() for it in model.parameters()] for _ in stepped(model, optimizer)]


@script
def two_losses_on_one_batch(model, optimizer):
    for ids in loop(optimizer, BATCHES):
        optimizer.zero_grad()
        backward(optimizer, loss_of(model, ids), len(ids))
        backward(optimizer, model.ad(ids).square().mean(), len(ids))
        optimizer.step()


@script
def two_backward_passes_through_one_graph(model, optimizer):
    for ids in loop(optimizer, BATCHES):
        optimizer.zero_grad()
        logits = model(ids)
        logits.square().mean().backward(retain_graph=True)
        logits.sin().mean().backward()
        optimizer.step()


@script
def a_batch_of_no_examples(model, optimizer):
    model.norm.eval()
    for ids in loop(optimizer, [BATCHES[0], BATCHES[1][:0], BATCHES[2]]):
        optimizer.zero_grad()
        backward(optimizer, model(ids).sum() / 5, len(ids))
        optimizer.step()


@script
def skipping_a_batch(model, optimizer):
    for index, ids in enumerate(loop(optimizer, BATCHES)):
        optimizer.zero_grad()
        loss = loss_of(model, ids)
        if index % 3 == 0:
            continue
        loss.backward()
        if index == 4:
            optimizer.zero_grad()
            continue
        optimizer.step()


@script
def leaving_by_break(model, optimizer):
    for index, _ in enumerate(stepped(model, optimizer)):
        if index == 3:
            break
    return model.top.weight.tolist()


@script
def taking_batches_with_next(model, optimizer):
    batches = iter(loop(optimizer, BATCHES))
    for _ in range(4):
        optimizer.zero_grad()
        loss_of(model, next(batches)).backward()
        optimizer.step()


@script
def wrapping_the_loader_once(model, optimizer):
    loader = loop(optimizer, DataLoader(BATCHES.flatten(0, 1), 5))
    for _ in range(2):
        for ids in loader:
            optimizer.zero_grad()
            loss_of(model, ids).backward()
            optimizer.step()
    return len(loader), len(loader.dataset)


@script
def listing_the_batches_first(model, optimizer):
    for ids in list(loop(optimizer, BATCHES)):
        optimizer.zero_grad()
        loss_of(model, ids).backward()
        optimizer.step()


@script
def a_closure(model, optimizer):
    def closure():
        optimizer.zero_grad()
        loss = loss_of(model, ids)
        loss.backward()
        return loss

    losses = []
    for ids in loop(optimizer, BATCHES):  # noqa: B007
        losses.append(optimizer.step(closure))
    return losses


@script
def clearing_gradients_by_hand(model, optimizer):
    for ids in loop(optimizer, BATCHES):
        for parameter in model.parameters():
            parameter.grad = None
        loss_of(model, ids).backward()
        optimizer.step()


@script
def scaling_gradients_by_hand(model, optimizer):
    for _ in steps(model, optimizer):
        for parameter in model.parameters():
            parameter.grad.data.mul_(0.5)
            parameter.grad /= 2
            parameter.grad = parameter.grad.clamp(-0.01, 0.01)


@script
def backward_to_chosen_inputs(model, optimizer):
    for ids in loop(optimizer, BATCHES):
        optimizer.zero_grad()
        loss_of(model, ids).backward(inputs=[model.user.weight, model.top.bias])
        optimizer.step()


@script
def a_gradient_penalty_on_rows(model, optimizer):
    for ids in loop(optimizer, BATCHES):
        optimizer.zero_grad()
        rows = model.user(ids).flatten(1)
        loss = model.top(rows).tanh().mean()
        (slope,) = torch.autograd.grad(loss, rows, create_graph=True)
        (loss + slope.square().sum()).backward()
        optimizer.step()


@script
def changing_rows_in_place(model, optimizer):
    model.user.register_forward_hook(lambda _, __, rows: rows.mul_(2))
    model.ad.register_forward_hook(lambda _, __, rows: rows.relu_())
    epoch(model, optimizer)


@script
def a_hook_on_a_dense_gradient(model, optimizer):
    model.top.weight.register_hook(lambda gradient: gradient.clamp(-0.1, 0.1))
    epoch(model, optimizer)


@script
def a_hook_on_the_step(model, optimizer):
    seen = []
    optimizer.register_step_post_hook(lambda *_: seen.append(model.top.bias.item()))
    epoch(model, optimizer)
    return seen


@script
def mixed_precision(model, optimizer):
    scaler = torch.amp.GradScaler("cpu", growth_interval=2)
    for index, ids in enumerate(loop(optimizer, BATCHES)):
        with torch.autocast("cpu"):
            loss = loss_of(model, ids) * (torch.inf if index == 2 else 1)
        backward(optimizer, scaler.scale(loss), len(ids))
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()
    return scaler.get_scale()


@script
def validating_in_inference_mode(model, optimizer):
    losses = []
    for ids in stepped(model, optimizer):
        with torch.inference_mode():
            losses.append(loss_of(model.eval(), ids).item())
        model.train()
    return losses


@script
def weight_averaging(model, optimizer):
    averages = [
        swa_utils.AveragedModel(model),
        swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.5)),
    ]
    schedule = swa_utils.SWALR(optimizer, 0.01, anneal_epochs=3)
    for _ in stepped(model, optimizer):
        schedule.step()
        for average in averages:
            average.update_parameters(model)
    swa_utils.update_bn(BATCHES, averages[0])
    return [average.eval()(BATCHES[0]) for average in averages]


@script
def recomputing_statistics_after_training(model, optimizer):
    epoch(model, optimizer)
    swa_utils.update_bn(BATCHES, model)


@script
def skipping_the_last_batch(model, optimizer):
    for index, _ in enumerate(steps(model, optimizer)):
        if index == len(BATCHES) - 1:
            optimizer.zero_grad()


@script
def watching_weights_through_an_alias(model, optimizer):
    bias = model.top.bias.detach()
    return [bias.item() for _ in stepped(model, optimizer)]


@script
def keeping_the_best_state_in_a_file(model, optimizer):
    epoch(model, optimizer)
    file = io.BytesIO()
    torch.save({"model": model.state_dict()}, file)
    epoch(model, optimizer)
    file.seek(0)
    model.load_state_dict(torch.load(file)["model"])
    epoch(model, optimizer)


@script
def keeping_a_state_without_copying_it(model, optimizer):
    state = model.state_dict()
    epoch(model, optimizer)
    model.load_state_dict(state)


@script
def a_frozen_teacher(model, optimizer):
    teacher = copy.deepcopy(model).requires_grad_(False).eval()
    for ids in steps(model, optimizer):
        (model(ids.flip(1)) - teacher(ids)).square().mean().backward()


@script
def freezing_a_table_on_the_way(model, optimizer):
    for index, _ in enumerate(stepped(model, optimizer)):
        model.user.requires_grad_(index % 3 != 1)


@script
def a_penalty_on_the_weights_as_a_vector(model, optimizer):
    for _ in steps(model, optimizer):
        nn.utils.parameters_to_vector(model.parameters()).norm().backward()


@script
def compiling(model, optimizer):
    epoch(torch.compile(model, backend="aot_eager"), optimizer)


@script
def compiling_the_loss(model, optimizer):
    compiled = torch.compile(loss_of, backend="aot_eager")
    for ids in loop(optimizer, BATCHES):
        optimizer.zero_grad()
        compiled(model, ids).backward()
        optimizer.step()


@script
def calling_forward_directly_now_and_then(model, optimizer):
    for index, ids in enumerate(loop(optimizer, BATCHES)):
        optimizer.zero_grad()
        (model.forward if index % 3 == 2 else model)(ids).sin().mean().backward()
        optimizer.step()


@script
def looking_at_statistics_before_the_call(model, optimizer):
    seen = []
    for ids in loop(optimizer, BATCHES):
        seen.append([model.norm.running_mean.clone(), model.top.bias.clone()])
        optimizer.zero_grad()
        loss_of(model, ids).backward()
        optimizer.step()
    return seen


@pytest.mark.parametrize("script", SCRIPTS)
def test_a_script_ends_as_in_pytorch(worker, script):
    assert_alike(worker, Model(), script)


@pytest.mark.parametrize(
    "change",
    [
        lambda model: parametrizations.weight_norm(model.top),
        lambda model: parametrizations.spectral_norm(model.top),
        lambda model: parametrizations.weight_norm(model.user),
        lambda model: prune.l1_unstructured(model.top, "weight", 0.5),
        lambda model: prune.l1_unstructured(model.user, "weight", 0.5),
    ],
)
def test_weights_may_be_computed_from_others(worker, change):
    theirs, ours = Model(), pt.convert(Model())
    for model in (theirs, ours):
        torch.manual_seed(0)
        change(model)
    epoch(theirs, sgd(theirs))
    epoch(ours, pt.Optimizer(sgd(ours), ours, worker))
    torch.testing.assert_close(ours.state_dict(), theirs.state_dict())


def clamping_after_the_step(model, optimizer):
    for _ in stepped(model, optimizer):
        model.top.weight.data.clamp_(-0.1, 0.1)


def normalising_rows_after_the_step(model, optimizer):
    for _ in stepped(model, optimizer):
        model.user.weight.data.renorm_(2, 0, 1)


def decaying_weights_before_the_step(model, optimizer):
    for _ in steps(model, optimizer):
        model.top.weight.data.mul_(0.9)


def asking_autograd_for_a_tables_gradient(model, optimizer):
    for ids in loop(optimizer, BATCHES):
        torch.autograd.grad(loss_of(model, ids), list(model.parameters()), allow_unused=True)


def replacing_a_layer(model, optimizer):
    epoch(model, optimizer)
    model.top = nn.Linear(6, 1)
    optimizer.add_param_group({"params": model.top.parameters()})
    epoch(model, optimizer)


def exporting(model, optimizer):
    torch.export.export(model, (BATCHES[0],))


def noise_on_every_gradient(model, optimizer):
    for _ in steps(model, optimizer):
        for parameter in model.parameters():
            parameter.grad += torch.randn_like(parameter)


@pytest.mark.parametrize(
    ("script", "advice"),
    [
        (clamping_after_the_step, "optimizer.editing"),
        (normalising_rows_after_the_step, "optimizer.editing"),
        (decaying_weights_before_the_step, "optimizer.editing"),
        (asking_autograd_for_a_tables_gradient, "rows that you look up"),
        (replacing_a_layer, "lacked at first"),
        (exporting, "torch.load"),
        (noise_on_every_gradient, "only the rows that were looked up"),
    ],
)
def test_a_script_is_told_what_to_write_instead(worker, script, advice):
    model = pt.convert(Model())
    with pytest.raises(paceline.Error, match=advice):
        script(model, pt.Optimizer(sgd(model), model, worker))


def test_weights_may_be_constrained_after_each_step(worker):
    def script(model, optimizer):
        for _ in stepped(model, optimizer):
            with getattr(optimizer, "editing", torch.no_grad)():
                model.top.weight.data.clamp_(-0.1, 0.1)
                model.user.weight.data.renorm_(2, 0, 1)

    assert_alike(worker, Model(), script)


@pytest.mark.parametrize("loaded", [False, True])
def test_the_steps_of_a_pass_weigh_as_their_items(job, loaded):
    shared = paceline.Pass("epoch", 4, batch=3)
    batches = DataLoader(range(4), batch_sampler=shared) if loaded else shared

    def script(worker):
        with worker:
            model = nn.Linear(1, 1, bias=False)
            nn.init.zeros_(model.weight)
            optimizer = pt.Optimizer(sgd(model, lr=1), model, worker)
            for items in optimizer.steps(batches):
                model(torch.as_tensor(items[:, None] ** 2).float()).mean().backward()
                optimizer.step()
        return model.weight.item()

    weights = in_threads(*(partial(script, paceline.connect(job)) for _ in range(2)))
    assert weights == [-(0 + 1 + 4 + 9) / 4] * 2


def test_the_operator_sees_the_loss_without_its_scale(worker, monkeypatch):
    reported, push = [], paceline.Step.push

    def spy(step, *updates, **options):
        reported.append(options["loss"])
        return push(step, *updates, **options)

    monkeypatch.setattr(paceline.Step, "push", spy)
    model, scaler = pt.convert(Model()), torch.amp.GradScaler("cpu")
    optimizer = pt.Optimizer(sgd(model), model, worker)
    for ids in optimizer.steps(BATCHES[:1]):
        loss = loss_of(model, ids)
        optimizer.backward(scaler.scale(loss), len(ids))
        scaler.step(optimizer)
    assert reported == [pytest.approx(loss.item())]


def test_a_loop_that_is_collected_with_its_model_makes_no_call(worker, monkeypatch):
    model = pt.convert(Model())
    model.loop = stepped(model, pt.Optimizer(sgd(model), model, worker))
    next(model.loop)
    reads = []
    monkeypatch.setattr(paceline.Observer, "read", lambda *it, **_: reads.append(it))
    gone = weakref.ref(model)
    del model
    gc.collect()
    assert gone() is None
    assert not reads
