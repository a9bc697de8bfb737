"""The weights as tensors: their memory, and what an interrupt leaves in them."""

import copy
import ctypes
import inspect
import pickle
import signal
import sys
import threading

import pytest
import torch
from torch import nn
from torch_support import IDS, Table, assert_alike, lockstep_job, lone_worker, loop, sgd, train  # noqa: F401

import paceline
import paceline.torch as pt
from paceline.torch import _mirror, _stand_in


def tower():
    return nn.Sequential(nn.Embedding(4, 2), nn.Linear(2, 1))


def block(optimizer, name):
    return getattr(optimizer, name)() if isinstance(optimizer, pt.Optimizer) else torch.no_grad()


@pytest.mark.parametrize("name", ["editing", "paused"])
@pytest.mark.parametrize("is_kept_early", [False, True])
def test_weights_are_swapped_with_an_average_and_back(worker, name, is_kept_early):
    def script(model, optimizer):
        averages, scores = [it.data.clone() for it in model.parameters()], []
        for _ in range(2):
            early = [it.data for it in model.parameters() if is_kept_early]
            train(model, optimizer)
            with block(optimizer, name):
                backups = early or [it.data for it in model.parameters()]
                for parameter, average in zip(model.parameters(), averages, strict=True):
                    parameter.data = average
                scores.append(model(IDS).detach())
                for parameter, backup in zip(model.parameters(), backups, strict=True):
                    parameter.data = backup
        train(model, optimizer)
        return scores, averages, [it.clone() for it in backups]

    assert_alike(worker, tower(), script)


def test_a_table_shares_the_memory_that_it_was_last_given(worker):
    def script(model, optimizer):
        weight, given = model[0].weight, torch.ones(4, 2)
        train(model, optimizer)
        with block(optimizer, "editing"):
            before = model.state_dict()["0.weight"]
            weight.data = given
            kept = weight.data
            weight.data = weight.data
            given.mul_(2)
        train(model, optimizer)
        return before.clone(), given.clone(), kept.clone()

    assert_alike(worker, tower(), script)


def test_a_table_keeps_its_shape(worker):
    model = pt.convert(tower())
    pt.Optimizer(sgd(model), model, worker)
    with pytest.raises(ValueError, match="Resize"):
        model[0].weight.data = torch.ones(1, 2)


def test_a_new_parameter_is_made_from_one_that_was_just_stepped(worker):
    def script(model, optimizer):
        for _ in loop(optimizer, range(1)):
            model(IDS).sum().backward()
            optimizer.step()
            made = nn.Parameter(model[1].weight).clone()
        return made

    assert_alike(worker, tower(), script)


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

    FILES = ("_mirror.py", "_dense.py", "_lazy.py", "_entries.py", "_preview.py")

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
    model, watched = Counters(), Counters()
    optimizer = pt.Optimizer(sgd(model, lr=1), model, worker)
    mirror = pt.attach(watched, worker.job)._mirror
    for place in range(1, 1000):
        for _ in optimizer.steps(range(1)):
            optimizer.zero_grad()
            model().backward()
            optimizer.step()
        interrupter, tracer = Interrupter(place, error), sys.gettrace()
        sys.settrace(interrupter)
        try:
            mirror.update()
        except error:
            pass
        finally:
            sys.settrace(tracer)
        assert len({it.item() for it in watched.state_dict().values()}) == 1
        mirror.update()
        assert {it.item() for it in watched.state_dict().values()} == {place}
        if interrupter.left > 0:
            break
    assert 10 < place < 999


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
@pytest.mark.parametrize("name", ["0.weight", "1.weight", "kept"])
def test_functions_that_take_a_tensor_as_data_get_its_newest_values(worker, copy_of, name):
    def script(model, optimizer):
        tensors, copies = dict(model.named_parameters(), kept=model[0].state_dict()["weight"]), []
        for _ in loop(optimizer, range(2)):
            optimizer.zero_grad()
            model(IDS).square().mean().backward()
            optimizer.step()
            with torch.no_grad():
                copies.append(copy_of(tensors[name]).numpy(force=True).copy())
        return copies

    assert_alike(worker, tower(), script)


def test_a_table_as_data_that_would_carry_a_gradient_is_refused(worker):
    pt.Optimizer(sgd(model := pt.convert(tower())), model, worker)
    with pytest.raises(ValueError, match="detach"):
        torch.as_tensor(model[0].weight, dtype=torch.float64)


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
        tensors = dict(model.named_parameters(), kept=model[0].state_dict()["weight"])
        for _ in loop(optimizer, range(1)):
            model(IDS).square().mean().backward()
            optimizer.step()
            result = use(tensors[name])
        return result

    return script


@pytest.mark.parametrize("name", ["0.weight", "1.weight", "kept"])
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


@pytest.mark.parametrize(
    "use",
    [
        nn.Parameter,
        torch.vmap(torch.sum),
        lambda it: torch.zeros(1).set_(it),
        lambda it: setattr(torch.zeros(1), "data", it),
    ],
)
def test_calls_that_would_find_a_table_empty_are_refused(worker, use):
    pt.Optimizer(sgd(model := pt.convert(tower())), model, worker)
    with torch.no_grad(), pytest.raises(ValueError, match=r"weight\.detach\(\)"):
        use(model[0].weight)
    use(model[0].weight.detach())


@pytest.mark.parametrize("has_grad", [False, True])
@pytest.mark.parametrize("is_large", [False, True])
def test_a_cast_of_a_table_is_a_copy(worker, monkeypatch, has_grad, is_large):
    def script(model, optimizer):
        train(model, optimizer)
        with torch.set_grad_enabled(has_grad):
            kept, changed = model[0].weight.double().detach(), model[0].weight.to(copy=True)
        with block(optimizer, "editing"), torch.no_grad():
            changed.mul_(2)
        train(model, optimizer)
        return kept, changed.detach()

    if is_large:
        monkeypatch.setattr(_stand_in, "MAX_WHOLE_IN_LOSS", 1)
    assert_alike(worker, tower(), script)


@pytest.mark.parametrize("is_large", [False, True])
def test_a_table_is_trained_through_a_cast(worker, monkeypatch, is_large):
    def script(model, optimizer):
        for _ in loop(optimizer, range(2)):
            optimizer.zero_grad()
            nn.functional.embedding(IDS, model[0].weight.double()).square().sum().backward()
            optimizer.step()

    if is_large:
        monkeypatch.setattr(_stand_in, "MAX_WHOLE_IN_LOSS", 1)
    assert_alike(worker, tower(), script)


@pytest.mark.parametrize("through_data", [False, True])
def test_a_table_takes_the_type_of_a_cast_that_it_is_given(worker, through_data):
    optimizer = pt.Optimizer(sgd(model := pt.convert(tower())), model, worker)
    train(model, optimizer)
    model.zero_grad()
    for weight in model.parameters():
        weight.data = (weight.data if through_data else weight).bfloat16()
    train(model, optimizer)
    assert model[0](IDS).dtype == torch.bfloat16


def test_a_cast_of_a_collection_is_refused_once_it_has_trained_on(worker):
    model = Table()
    optimizer = pt.Optimizer(sgd(model), model, worker)
    best = model.weight.to(copy=True)
    train(model, optimizer)
    with torch.no_grad(), pytest.raises(ValueError, match="deepcopy"):
        model.weight.copy_(best)


def test_an_edit_of_a_row_of_a_table_that_is_never_whole_is_refused(worker):
    model = pt.convert(nn.Embedding(10**11, 2, device="meta"), init=paceline.Constant(1))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    with torch.inference_mode():
        assert model.weight[IDS[1]].tolist() == [1, 1]
    train(model, optimizer)
    with pytest.raises(ValueError, match="assign"), optimizer.editing(), torch.no_grad():
        model.weight[IDS[1]][0] = 0
    train(model, optimizer)


def test_a_collections_state_from_inference_mode_follows_and_loads(worker):
    model = Table(init=paceline.Constant(1))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    train(model, optimizer)
    with torch.inference_mode():
        kept = model.state_dict()
        best, then = copy.deepcopy(kept), model(IDS)
    train(model, optimizer)
    assert torch.equal(kept["rows.values"], model.state_dict()["rows.values"])
    model.load_state_dict(best)
    assert torch.equal(model(IDS), then)


def test_a_thread_that_looks_at_a_weight_does_not_take_the_model_back(worker, monkeypatch):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = pt.Optimizer(sgd(model, lr=1), model, worker)
    looker = threading.Thread(target=lambda: model.weight.item())
    read, has_read, has_stepped = paceline.Observer.read, threading.Event(), threading.Event()

    def slow_read(*arguments, **options):
        result = read(*arguments, **options)
        if threading.current_thread() is looker:
            has_read.set()
            has_stepped.wait(1)  # In vain, if the trainer waits for its turn.
        return result

    monkeypatch.setattr(paceline.Observer, "read", slow_read)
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
    model, saved = pt.convert(tower()), []
    for weight in model.parameters():
        nn.init.ones_(weight)

    def save(*_):
        saved.append(pickle.loads(pickle.dumps(model.state_dict())))

    optimizer, signaller = pt.Optimizer(sgd(model, lr=1), model, worker), Signaller()
    handler, tracer = signal.signal(signal.SIGUSR1, save), sys.gettrace()
    try:
        for _ in optimizer.steps(range(Signaller.EVERY)):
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
    assert model[0].weight[0, 0] == model[1].bias == 1 + Signaller.EVERY


@pytest.mark.parametrize("is_large", [False, True])
def test_slices_of_a_table_and_arrays_over_it_follow_the_training(worker, monkeypatch, is_large):
    def script(model, optimizer):
        rows, array, seen = model[0].weight.data[1:], model[0].weight.detach().numpy(), []
        for _ in loop(optimizer, range(2)):
            optimizer.zero_grad()
            model(IDS).square().mean().backward()
            optimizer.step()
            seen += [] if is_large else [rows.clone(), array.copy()]
        seen += rows.clone(), array.copy()
        with block(optimizer, "editing"):
            rows[0], array[3] = 5, 7
        train(model, optimizer)
        return seen, rows.clone(), array.copy()

    if is_large:
        monkeypatch.setattr(_mirror, "MOST_FOLLOWED_IN_STEPS", 1)
    assert_alike(worker, tower(), script)


def test_an_array_over_a_table_from_before_the_optimizer_follows_the_training(worker):
    model = pt.convert(tower())
    array = model[0].weight.detach().numpy()
    train(model, pt.Optimizer(sgd(model), model, worker))
    worker.close()
    assert array.tolist() == model[0].weight.tolist()


def test_a_tensor_that_the_collector_has_cleared_is_no_view_of_a_table(worker):
    slot_of = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_int)
    tp_clear = slot_of(("PyType_GetSlot", ctypes.pythonapi))(torch.Tensor, 51)
    model = pt.convert(tower())
    rows, cleared = model[0].weight.data[1:], torch.ones(2)
    ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object)(tp_clear)(cleared)
    train(model, pt.Optimizer(sgd(model), model, worker))
    assert torch.equal(rows, model[0].weight[1:])


def test_a_table_is_not_read_for_a_kept_state_or_a_slice_that_is_gone(worker, monkeypatch):
    optimizer = pt.Optimizer(sgd(model := pt.convert(tower())), model, worker)
    kept, rows = model.state_dict(), model[0].weight.data[1:]
    train(model, optimizer)
    del rows
    with monkeypatch.context() as patch:
        patch.delattr(_stand_in.StandIn, "_read_whole")
        train(model, optimizer)
    assert torch.equal(kept["0.weight"], model[0].weight)


@pytest.mark.parametrize(
    ("draw", "init"),
    [
        (nn.init.kaiming_normal_, paceline.Normal(0.5)),
        (nn.init.kaiming_uniform_, paceline.Uniform(-(0.75**0.5), 0.75**0.5)),
    ],
)
def test_kaiming_draws_a_collections_rows_by_their_width(draw, init):
    draw(weight := Table(8).weight)
    assert type(weight.tables.init) is type(init)
    assert vars(weight.tables.init) == pytest.approx(vars(init))


@pytest.mark.parametrize(
    ("dims", "draw"),
    [
        ({"a": 8, "b": 4}, nn.init.kaiming_uniform_),
        ({"a": 8}, lambda it: nn.init.kaiming_normal_(it, mode="fan_out")),
        ({"a": 8}, nn.init.orthogonal_),
    ],
)
def test_an_init_that_needs_a_collections_shape_is_refused(dims, draw):
    with pytest.raises(ValueError, match="init="):
        draw(pt.EmbeddingCollection(dims).weight)


def test_a_collections_state_may_be_changed_and_loaded_in_one_edit(worker):
    model = Table(init=paceline.Constant(1))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    train(model, optimizer)
    with optimizer.editing():
        (state := model.state_dict())["rows.values"].fill_(3)
        model.load_state_dict(state)
    with optimizer.editing():
        model.state_dict()
    assert model(IDS).unique().tolist() == [3]


def test_a_thread_that_is_reading_a_table_costs_no_accumulated_gradient(worker):
    model = pt.convert(nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False))
    optimizer = pt.Optimizer(sgd(model, lr=1), model, worker)
    looker = threading.Thread(target=model.weight.detach)
    is_reading, has_gone_on, seen = threading.Event(), threading.Event(), []
    for batch in optimizer.steps(range(2)):
        seen.append(batch)
        if batch == 1:
            has_gone_on.set()
            looker.join()
        (-model(IDS[:1])).sum().backward()
        if batch == 1:
            optimizer.step()
        elif not is_reading.is_set():
            optimizer._mirror.step._after_read = lambda: (is_reading.set(), has_gone_on.wait(1))
            looker.start()
            is_reading.wait()
    assert (seen, model.weight.item()) == ([0, 1], 2)
