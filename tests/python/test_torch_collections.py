import copy
import pickle
from dataclasses import dataclass

import pytest
import torch
from torch import nn
from torch.testing import assert_close
from torch_support import IDS, Table, lockstep_job, lone_worker, sgd, train  # noqa: F401

import paceline
import paceline.torch as pt

ROWS = torch.arange(12.0).view(6, 2).sin()
VALUES, OFFSETS = torch.tensor([5, 0, 2, 2, 0]), torch.tensor([0, 2, 2, 5])


class Jagged:
    """What the collections use of TorchRec's class."""

    def __init__(self, values, offsets, weights=None):
        self.values, self.offsets = lambda: values, lambda: offsets
        self.weights_or_none = lambda: weights


@dataclass
class KeyedJagged:
    parts: dict

    def to_dict(self):
        return self.parts


@pytest.mark.parametrize("keyed", [False, True])
@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
def test_bags_take_the_options_of_embedding_bag(worker, mode, keyed):
    options = {"mode": mode, "padding_idx": 0, "include_last_offset": True}
    weights = torch.rand(5) if mode == "sum" else None
    plain = nn.EmbeddingBag.from_pretrained(ROWS.clone(), freeze=False, **options)
    bags = pt.EmbeddingBagCollection({"a": 2}, values={"a": ROWS}, features={"b": "a"}, **options)
    inputs = {"b": (VALUES, OFFSETS, weights), "a": (VALUES.flip(0) // 2, OFFSETS, None)}
    jagged = {name: Jagged(*bag) for name, bag in (inputs | {"other": inputs["a"]}).items()}
    optimizer, reference = pt.Optimizer(sgd(bags), bags, worker), sgd(plain)
    for _ in optimizer.steps(range(3)):
        optimizer.zero_grad()
        reference.zero_grad()
        ours = bags(KeyedJagged(jagged) if keyed else inputs)
        theirs = {name: plain(*bag) for name, bag in inputs.items()}
        assert_close(ours, theirs)
        for model, pooled, each in ((bags, ours, optimizer), (plain, theirs, reference)):
            (pooled["a"] + pooled["b"]).square().sum().backward()
            nn.utils.clip_grad_norm_(model.parameters(), 1)
            each.step()


def test_jagged_ids_give_jagged_rows(worker):
    model = pt.EmbeddingCollection({"a": 2}, values={"a": (-torch.arange(6), ROWS)})
    pt.Optimizer(sgd(model), model, worker)
    rows = model(KeyedJagged({"a": Jagged(-VALUES, OFFSETS)}))["a"]
    assert_close((rows.values(), rows.offsets()), (ROWS[VALUES], OFFSETS))


def test_the_padding_starts_and_stays_at_zero(worker):
    model = Table(padding_idx=1)
    optimizer = pt.Optimizer(sgd(model), model, worker)
    for _ in optimizer.steps([0]):
        model(IDS).sum().backward()
        optimizer.step()
    assert model(IDS).any(1).tolist() == [True, False, False, True]


def test_nn_init_sets_the_initializer(worker):
    model = Table()
    nn.init.constant_(model.weight, 0.25)
    pt.Optimizer(sgd(model), model, worker)
    assert model(IDS).unique().tolist() == [0.25]
    with pytest.raises(ValueError, match="before making the optimizer"):
        nn.init.zeros_(model.weight)


def test_a_penalty_on_all_rows_is_refused(worker):
    model = Table()
    for _ in pt.Optimizer(sgd(model), model, worker).steps([0]):
        with pytest.raises(ValueError, match="weight_decay"):
            sum(each.square().sum() for each in model.parameters())


def test_a_collections_own_optimizer_follows_the_schedule(worker):
    model = nn.Sequential(
        Table(1, init=paceline.Constant(), optimizer=paceline.SGD(1)), nn.Linear(1, 1)
    )
    optimizer = pt.Optimizer(torch.optim.Adam(model[1].parameters()), model, worker)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    for _ in optimizer.steps(range(3)):
        model[0](IDS[:1]).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()
    assert model[0](IDS[:1]).item() == -1.75


def test_a_saved_state_takes_back_even_rows_that_it_never_had(worker):
    model, ids = nn.Sequential(Table(), nn.Linear(4, 1)), torch.arange(-5, 5)
    optimizer = pt.Optimizer(sgd(model), model, worker)
    train(model, optimizer)
    best, twin, expected = copy.deepcopy(model.state_dict()), copy.deepcopy(model), model(ids)
    for _ in optimizer.steps(range(2)):
        optimizer.zero_grad()
        model(ids).sum().backward()
        optimizer.step()
    assert not torch.allclose(model(ids), expected)
    model.load_state_dict(best)
    fresh, scorer = (nn.Sequential(Table(), nn.Linear(4, 1)) for _ in range(2))
    fresh.load_state_dict(best)
    pt.attach(scorer, worker.job)
    for each in (model, twin, fresh, scorer):
        assert_close(each(ids), expected)


def test_a_state_without_rows_does_not_load():
    with pytest.raises(RuntimeError, match=r"Missing key.*rows\.keys"):
        Table().load_state_dict({"weight": torch.empty(0)})


@pytest.mark.parametrize("make", [Table, lambda: nn.Embedding(9, 4)])
def test_a_kept_state_follows_the_training_and_may_be_changed_and_loaded(worker, make):
    model = pt.convert(nn.Sequential(make(), nn.Linear(4, 1)))
    optimizer = pt.Optimizer(sgd(model), model, worker)
    kept = model.state_dict()
    train(model, optimizer)
    assert_close(pickle.loads(pickle.dumps(kept)), model.state_dict())
    train(model, optimizer)
    expected = copy.deepcopy(model.state_dict())
    for state in kept, expected:
        for tensor in state.values():
            if tensor.is_floating_point():
                tensor.mul_(0.5)
    model.load_state_dict(kept)
    optimizer.refresh()
    assert_close(model.state_dict(), expected)


def test_a_state_says_how_new_ids_are_drawn(worker):
    saved, loaded, connected = Table(init=paceline.Uniform(2, 3, seed=4)), Table(), Table()
    loaded.load_state_dict(state := saved.state_dict())
    assert 2 <= loaded(IDS).min() <= loaded(IDS).max() <= 3
    pt.Optimizer(sgd(connected), connected, worker)
    with pytest.raises(ValueError, match="new ids of 'rows' start from Uniform"):
        connected.load_state_dict(state)
    del state["rows.init"]  # Release 0.3.0 saved none.
    connected.load_state_dict(state)
