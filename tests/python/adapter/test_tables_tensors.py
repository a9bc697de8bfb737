"""After step(), every use of a weight gets the new values, whatever interrupts their reading."""

import copy
import inspect
import pickle
import signal
import subprocess
import sys
import threading

import pytest
import torch
from tables_support import IDS, assert_alike, loop, sgd, tower, train
from torch import nn
from torch.utils.flop_counter import FlopCounterMode

import paceline
import paceline.torch as pt


def test_a_table_keeps_its_shape(worker):
    model = pt.convert(tower())
    pt.Optimizer(sgd(model), model, worker)
    with pytest.raises(ValueError, match="Resize"):
        model[0].weight.data = torch.ones(1, 2)


class Counters(nn.Module):
    """Each of its numbers counts the job's steps."""

    def __init__(self):
        super().__init__()
        self.weights = nn.ParameterList(torch.zeros(1) for _ in range(2))
        self.register_buffer("calls", torch.zeros(1, dtype=torch.int64))

    def forward(self):
        self.calls += 1
        return -sum(self.weights).sum()


class Interrupter:
    """Raises at one of the calls that the adapter makes to hand a version to the model."""

    FILES = ("loader.py", "dense.py", "outdated.py", "entries.py", "weights.py", "pin.py")

    def __init__(self, place, error):
        self.left, self._error = place, error

    def __call__(self, frame, *_):
        code = frame.f_code
        if code.co_filename.endswith(self.FILES) and not code.co_flags & inspect.CO_GENERATOR:
            self.left -= 1
            if self.left == 0:
                raise self._error


@pytest.mark.parametrize("error", [KeyboardInterrupt, SystemExit])
def test_an_interrupt_leaves_one_whole_version(worker, error):
    model = Counters()
    optimizer = pt.Optimizer(sgd(model, lr=1), model, worker, buffers={"calls": "sum"})
    for step in optimizer.steps(range(1000)):
        model().backward()
        optimizer.step()
        interrupter, tracer = Interrupter(step + 1, error), sys.gettrace()
        sys.settrace(interrupter)
        try:
            model.weights[0].item()
        except error:
            pass
        finally:
            sys.settrace(tracer)
        assert {it.item() for it in model.state_dict().values()} == {step + 1}
        assert {it.item() for it in (*model.parameters(), model.calls)} == {step + 1}
        if interrupter.left > 0:
            break
    assert 10 < step < 999


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "copy_of",
    [
        torch.tensor,
        torch.Tensor,
        torch.zeros(1).new_tensor,
        lambda it: torch.as_tensor(it, dtype=torch.float64),
        lambda it: torch.asarray(it, copy=True, requires_grad=False),
    ],
)
@pytest.mark.parametrize("name", ["0.weight", "1.weight"])
def test_functions_that_take_a_tensor_as_data_get_its_newest_values(worker, copy_of, name):
    def script(model, optimizer):
        tensors, copies = dict(model.named_parameters()), []
        for _ in loop(optimizer, range(2)):
            optimizer.zero_grad()
            model(IDS).square().mean().backward()
            optimizer.step()
            with torch.no_grad():
                copies.append(copy_of(tensors[name]).numpy(force=True).copy())
        return copies

    assert_alike(worker, tower(), script)


@pytest.mark.parametrize("for_each_example", [False, True])
def test_torch_func_gets_the_weights_after_a_step(worker, for_each_example):
    def script(model, optimizer):
        def loss(weights, inputs):
            return torch.func.functional_call(model, weights, inputs).square().sum()

        gradient, seen = torch.func.grad(loss), []
        if for_each_example:
            gradient = torch.func.vmap(gradient, (None, 0))
        for _ in loop(optimizer, range(2)):
            optimizer.zero_grad()
            model(torch.ones(2)).square().mean().backward()
            optimizer.step()
            seen.append(gradient(dict(model.named_parameters()), torch.eye(2)))
        return seen

    assert_alike(worker, nn.Sequential(nn.Linear(2, 2)), script)


def test_tensors_that_really_are_negated_stay_so(worker):
    pt.Optimizer(sgd(model := pt.convert(tower())), model, worker)
    negated = torch.tensor([1 + 2j, 3 + 4j]).conj().imag
    assert negated.is_neg()
    assert (
        (negated[1:] + 1).tolist() == torch.zeros(1).copy_(negated.clone()[1:] + 1).tolist() == [-3]
    )


@pytest.mark.parametrize("as_data", [False, True])
def test_a_tensor_that_takes_a_weights_memory_after_a_step_has_its_values(worker, as_data):
    def script(model, optimizer):
        for _ in loop(optimizer, range(1)):
            optimizer.zero_grad()
            model(IDS).square().mean().backward()
            optimizer.step()
            other = torch.zeros(1) if as_data else torch.autograd.Variable(model[1].bias)
            if as_data:
                other.data = model[1].bias
        return other + 0

    assert_alike(worker, tower(), script)


def after_a_step(use, name="1.weight"):
    """A script that gives `use` a weight whose values have yet to be read."""

    def script(model, optimizer):
        tensors = dict(model.named_parameters())
        for _ in loop(optimizer, range(1)):
            model(IDS).square().mean().backward()
            optimizer.step()
            result = use(tensors[name])
        return result

    return script


@pytest.mark.parametrize("name", ["0.weight", "1.weight"])
def test_a_variable_of_a_weight_is_saved_as_it_is(worker, name):
    def saved(weight):
        return pickle.loads(pickle.dumps(torch.autograd.Variable(weight)))

    assert_alike(worker, tower(), after_a_step(saved, name))


def test_a_tensor_that_escapes_the_adapter_keeps_its_signs(worker):
    """As one does that another thread is detaching while step() ends."""
    model = nn.Linear(1, 1, bias=False)
    nn.init.constant_(model.weight, 5)
    optimizer = pt.Optimizer(sgd(model, lr=1), model, worker)
    for _ in optimizer.steps(range(1)):
        model.weight.sum().backward()
        optimizer.step()
        with torch._C.DisableTorchFunction():
            escaped = model.weight.data
    assert pickle.loads(pickle.dumps(escaped)).item() == copy.deepcopy(escaped).item() == 4


def test_tensors_that_really_are_conjugated_stay_so(worker):
    def script(model, optimizer):
        train(model, optimizer)
        numbers = torch.tensor([[1 + 2j, 3 + 4j], [5j, 6]], requires_grad=True)
        product = numbers.conj()[1:] @ numbers.mH + numbers.conj().clone()
        product.abs().sum().backward()
        return product, numbers.grad, pickle.loads(pickle.dumps(numbers.detach().conj())).clone()

    assert_alike(worker, tower(), script)


def test_a_forward_derivative_gets_the_weights_after_a_step(worker):
    def derivative(weight):
        return torch.func.jvp(torch.square, (weight,), (torch.ones(1, 2),))

    assert_alike(worker, tower(), after_a_step(derivative))


@pytest.mark.parametrize("through_data", [False, True])
def test_a_table_takes_the_type_of_a_cast_that_it_is_given(worker, through_data):
    optimizer = pt.Optimizer(sgd(model := pt.convert(tower())), model, worker)
    train(model, optimizer)
    model.zero_grad()
    for weight in model.parameters():
        weight.data = (weight.data if through_data else weight).bfloat16()
    train(model, optimizer)
    assert model[0](IDS).dtype == torch.bfloat16


def test_a_thread_that_looks_at_a_weight_does_not_take_the_model_back(worker, monkeypatch):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = pt.Optimizer(sgd(model, lr=1), model, worker)
    looker = threading.Thread(target=lambda: model.weight.item())
    read, has_read, has_stepped = paceline.Snapshot.read, threading.Event(), threading.Event()

    def slow_read(*arguments, **options):
        result = read(*arguments, **options)
        if threading.current_thread() is looker:
            has_read.set()
            has_stepped.wait(1)  # In vain, if the trainer waits for its turn.
        return result

    monkeypatch.setattr(paceline.Snapshot, "read", slow_read)
    for step in optimizer.steps(range(2)):
        optimizer.zero_grad()
        (-model.weight).sum().backward()
        optimizer.step()
        if step == 0:
            looker.start()
            has_read.wait()
        else:
            has_stepped.set()
            looker.join()
            assert model.weight.item() == 2


class Signaller:
    """Raises a signal at every so many of Paceline's lines."""

    EVERY = 41

    def __init__(self):
        self.lines = 0

    def __call__(self, frame, event, _):
        if not frame.f_code.co_filename.startswith(paceline.__path__[0]):
            return None
        self.lines += event == "line"
        if event == "line" and self.lines % self.EVERY == 0:
            signal.raise_signal(signal.SIGUSR1)
        return self


def test_a_signals_handler_saves_a_whole_model_wherever_the_loop_is(worker):
    model, saved = tower(), []
    for weight in model.parameters():
        nn.init.ones_(weight)
    pt.convert(model)

    def save(*_):
        saved.append(pickle.loads(pickle.dumps(model.state_dict())))

    optimizer, signaller = pt.Optimizer(sgd(model, lr=1), model, worker), Signaller()
    handler, tracer = signal.signal(signal.SIGUSR1, save), sys.gettrace()
    try:
        for _ in optimizer.steps(range(8)):
            sys.settrace(signaller)
            optimizer.zero_grad()
            (-model[0](torch.arange(4)).sum() - model[1].bias).backward()
            optimizer.step()
    finally:
        sys.settrace(tracer)
        signal.signal(signal.SIGUSR1, handler)
    assert len(saved) > 100
    for state in saved:
        assert state["0.weight"].shape == (4, 2)
        assert state["1.bias"] > 0 < state["0.weight"].min() == state["0.weight"].max()
    assert model[0].weight[0, 0] == model[1].bias == 1 + 8


def test_a_kept_view_of_a_dense_weight_follows_the_training(worker):
    def script(model, optimizer):
        views, seen = [model[1].weight.data[0], model[1].bias.detach().numpy()], []
        for _ in loop(optimizer, range(3)):
            optimizer.zero_grad()
            model(IDS).square().mean().backward()
            optimizer.step()
            seen.append([it.tolist() for it in views])
        return seen

    assert_alike(worker, tower(), script)


def test_batch_norms_statistics_are_new_after_a_step(worker):
    def script(model, optimizer):
        seen = []
        for _ in loop(optimizer, range(3)):
            optimizer.zero_grad()
            model(IDS)[0].sum().backward()
            optimizer.step()
            seen += model[1].running_mean.clone(), model[1].num_batches_tracked.item()
        return seen

    assert_alike(worker, nn.Sequential(nn.Embedding(4, 2), nn.BatchNorm1d(2)), script)


def test_a_model_with_a_table_is_called_under_torch_func(worker):
    def script(model, optimizer):
        train(model, optimizer)
        weights = {name: it.detach() for name, it in model.named_parameters()}
        gradient = torch.func.grad(lambda *it: torch.func.functional_call(model, *it).sum())
        return torch.func.vmap(gradient, (None, 0))(weights, IDS[:, None])

    assert_alike(worker, tower(), script)


def test_dlpack_cannot_take_the_memory_that_a_table_lacks(worker):
    model = pt.convert(nn.Embedding(4, 2))
    pt.Optimizer(sgd(model), model, worker)
    for table in model.weight, pt.EmbeddingCollection({"a": 2}).weight:
        with pytest.raises(RuntimeError, match="data pointer"):
            torch.utils.dlpack.to_dlpack(table)


def test_a_tensor_cannot_take_the_memory_that_a_table_lacks(worker):
    model = pt.convert(nn.Embedding(4, 2))
    pt.Optimizer(sgd(model), model, worker)
    other = torch.zeros(4, 2)
    for table in model.weight, pt.EmbeddingCollection({"a": 2}).weight:
        with pytest.raises(RuntimeError, match="incompatible tensor type"):
            other.data = table
    other.data = model.weight.detach()
    assert other.equal(model(torch.arange(4)))


def test_a_step_that_is_given_back_waits_for_nothing(worker, monkeypatch):
    """Its job may be gone. The graph that the script still has shares the weights' memory."""
    model = pt.convert(tower())
    batches = iter(pt.Optimizer(sgd(model), model, worker).steps(range(2)))
    next(batches)
    loss = model(IDS).sum()
    monkeypatch.delattr(paceline.Observer, "_snapshot_of_worker")
    batches.close()
    assert loss.requires_grad


_WITH_PYTORCH_AS_IT_WAS = """
import sys
import torch

def kernels():
    names = torch._C._dispatch_get_all_op_names()
    return {it: torch._C._dispatch_dump(it) for it in names if it.startswith("aten::")}

def functions():
    owners = torch, torch._utils, torch.Tensor, type(torch.autograd.Variable), torch.nn.functional
    return {(it.__name__, name): id(own) for it in owners for name, own in vars(it).items()}

import torch._dynamo, torch.export._trace  # They add to PyTorch themselves.
before = kernels(), functions()

import paceline, paceline.torch as pt

model = pt.convert(torch.nn.Sequential(torch.nn.Embedding(4, 2), torch.nn.Linear(2, 1)))
with paceline.connect(sys.argv[1]) as worker:
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    for ids in optimizer.steps([torch.arange(4)]):
        model(ids).sum().backward()
        optimizer.step()
        torch.tensor(model[1].bias)
for then, now in zip(before, (kernels(), functions())):
    assert not (changed := [it for it in then if then[it] != now[it]]), changed
"""


def test_the_adapter_replaces_no_kernel_or_function_of_a_tensor(job):
    subprocess.run([sys.executable, "-c", _WITH_PYTORCH_AS_IT_WAS, job], check=True, timeout=300)


def test_a_function_of_ones_own_gets_the_new_weights_and_gives_them_a_gradient(worker):
    class Square(torch.autograd.Function):
        @staticmethod
        def forward(context, weight):
            context.save_for_backward(weight)
            return weight.square()

        @staticmethod
        def backward(context, gradient):
            return 2 * gradient * context.saved_tensors[0]

    def script(model, optimizer):
        for _ in loop(optimizer, range(3)):
            optimizer.zero_grad()
            Square.apply(model.weight).sum().backward()
            optimizer.step()

    assert_alike(worker, nn.Linear(2, 2), script)


def test_operators_may_be_counted_around_a_whole_loop(worker):
    def script(model, optimizer):
        with FlopCounterMode(display=False):
            train(model, optimizer)

    assert_alike(worker, nn.Sequential(nn.Embedding(4, 2), nn.BatchNorm1d(2)), script)
