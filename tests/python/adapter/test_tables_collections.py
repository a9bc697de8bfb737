import copy
from dataclasses import dataclass

import pytest
import torch
from tables_support import EDITS, IDS, Table, sgd, train, wrap
from torch import nn
from torch.testing import assert_close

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
    inverse: tuple | None = None

    def to_dict(self):
        return self.parts

    def inverse_indices_or_none(self):
        return self.inverse


@pytest.mark.parametrize("keyed", [False, True])
@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
def test_bags_take_the_options_of_embedding_bag(worker, mode, keyed):
    options = {"mode": mode, "padding_idx": 0, "include_last_offset": True}
    weights = torch.rand(5) if mode == "sum" else None
    plain = nn.EmbeddingBag.from_pretrained(ROWS.clone(), freeze=False, **options)
    own = {"values": {"a": ROWS}, "features": {"b": "a"}, "is_weighted": mode == "sum"}
    bags = pt.EmbeddingBagCollection({"a": 2}, **own, **options)
    inputs = {"b": (VALUES, OFFSETS, weights), "a": (VALUES.flip(0) // 2, OFFSETS, weights)}
    jagged = {name: Jagged(*bag) for name, bag in (inputs | {"other": inputs["a"]}).items()}
    optimizer, reference = pt.Optimizer(sgd(bags), bags, worker, clip_norm=1), sgd(plain)
    for _ in optimizer.steps(range(3)):
        optimizer.zero_grad()
        reference.zero_grad()
        ours = bags(KeyedJagged(jagged) if keyed else inputs)
        theirs = {name: plain(*bag) for name, bag in inputs.items()}
        assert_close(ours, theirs)
        for pooled in ours, theirs:
            (pooled["a"] + pooled["b"]).square().sum().backward()
        assert_close(bags.weight.grad.norm(), nn.utils.clip_grad_norm_(plain.parameters(), 1))
        optimizer.step()
        reference.step()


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
    optimizer = pt.Optimizer(sgd(model), model, worker)
    for _ in optimizer.steps([0]):
        with pytest.raises(ValueError, match="weight_decay"):
            sum(each.square().sum() for each in model.parameters())
        optimizer.skip()


def test_a_collections_own_optimizer_follows_the_schedule(worker):
    model = nn.Sequential(
        Table(1, init=paceline.Constant(), optimizer=paceline.SGD(1)), nn.Linear(1, 1)
    )
    schedule = torch.optim.lr_scheduler.ExponentialLR(
        inner := torch.optim.Adam(model[1].parameters()), 0.5
    )
    optimizer = pt.Optimizer(inner, model, worker, scheduler=schedule)
    for _ in optimizer.steps(range(3)):
        model[0](IDS[:1]).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()
    assert model[0](IDS[:1]).item() == -1.75


def test_a_saved_state_takes_back_even_rows_that_it_never_had(worker):
    model, ids = nn.Sequential(Table(), nn.Linear(4, 1)), torch.arange(-5, 5)
    optimizer = pt.Optimizer(sgd(model), model, worker, **EDITS)
    train(model, optimizer)
    best, twin, expected = model.state_dict(), copy.deepcopy(model), model(ids)
    for _ in optimizer.steps(range(2)):
        optimizer.zero_grad()
        model(ids).sum().backward()
        optimizer.step()
    assert not torch.allclose(model(ids), expected)
    with optimizer.editing("best"):
        model.load_state_dict(best)
    fresh, scorer = (nn.Sequential(Table(), nn.Linear(4, 1)) for _ in range(2))
    fresh.load_state_dict(best)
    pt.attach(scorer, worker.job)
    for each in (model, twin, fresh, scorer):
        assert_close(each(ids), expected)


def test_a_state_without_rows_does_not_load():
    with pytest.raises(RuntimeError, match=r"Missing key.*rows\.keys"):
        Table().load_state_dict({"weight": torch.empty(0)})


def test_a_state_says_how_new_ids_are_drawn(worker):
    saved, loaded, connected = Table(init=paceline.Uniform(2, 3, seed=4)), Table(), Table()
    loaded.load_state_dict(state := saved.state_dict())
    assert 2 <= loaded(IDS).min() <= loaded(IDS).max() <= 3
    pt.Optimizer(sgd(connected), connected, worker)
    with pytest.raises(ValueError, match="new ids of 'rows' start from Uniform"):
        connected.load_state_dict(state)
    del state["rows.init"]  # Release 0.3.0 saved none.
    connected.load_state_dict(state)


def test_a_batch_of_distinct_bags_gives_each_example_its_own(worker):
    """TorchRec pools each distinct bag once, and then goes by the batch's inverse indices."""
    bags = pt.EmbeddingBagCollection({"a": 2, "b": 2}, values={"a": ROWS, "b": -ROWS}, mode="sum")
    _, optimizer = wrap(worker, bags, lr=1)
    parts = {"a": Jagged(VALUES, OFFSETS), "b": Jagged(VALUES[:2], torch.arange(3))}
    inverse = ["other", "b", "a"], torch.tensor([[0, 0, 0, 0], [1, 1, 0, 1], [2, 0, 0, 1]])
    for _ in optimizer.steps([0]):
        found = bags(KeyedJagged(parts, inverse))
        first, last = ROWS[[5, 0]].sum(0), ROWS[[2, 2, 0]].sum(0)
        assert_close(found["a"], torch.stack([last, first, first, torch.zeros(2)]))
        assert_close(found["b"], -ROWS[[0, 0, 5, 0]])
        found["b"].sum().backward()
        optimizer.step()
    assert_close(bags({"b": VALUES[:2, None]})["b"], -ROWS[[5, 0]] - torch.tensor([[1], [3]]))


def test_a_jagged_batchs_weights_count_only_in_a_weighted_collection():
    def pooled(weights, **options):
        bags = pt.EmbeddingBagCollection({"a": 2}, values={"a": ROWS}, mode="sum", **options)
        bags.load_state_dict(bags.state_dict())  # It then runs with no job.
        return bags(KeyedJagged({"a": Jagged(VALUES, OFFSETS, weights)}))["a"]

    twos = torch.full((5,), 2.0)
    assert_close(pooled(twos, is_weighted=False), pooled(None))
    assert_close(pooled(twos, is_weighted=True), 2 * pooled(None))
    with pytest.raises(ValueError, match="is_weighted=True"):
        pooled(twos)
    with pytest.raises(ValueError, match="has no weights"):
        pooled(None, is_weighted=True)


def test_the_padding_starts_at_zero_beside_given_values(worker):
    model, _ = wrap(worker, Table(padding_idx=0, values={"rows": (IDS[1:2], torch.ones(1, 4))}))
    assert model(IDS[:2]).tolist() == [[0] * 4, [1] * 4]


def test_a_state_may_be_changed_in_an_edit_with_or_without_a_load(worker):
    model, optimizer = wrap(worker, Table(init=paceline.Constant(1)), **EDITS)
    train(model, optimizer)
    with optimizer.editing("load"):
        (state := model.state_dict())["rows.values"].fill_(3)
        model.load_state_dict(state)
    with optimizer.editing("look"):
        model.state_dict()
    with optimizer.editing("halve"):
        model.state_dict()["rows.values"].mul_(0.5)
    pt.attach(served := Table(), worker.job)
    assert served(torch.arange(4))[:, 0].tolist() == [1.5, 1.5, 1, 1.5]


def test_a_load_outside_an_edit_is_scored_and_saved_but_not_trained_on(worker):
    model, optimizer = wrap(worker, Table())
    train(model, optimizer)
    with torch.inference_mode():
        best, then = model.state_dict(), model(IDS)
    model.load_state_dict(best)  # That is no change.
    train(model, optimizer)
    last = model(IDS)
    model.load_state_dict(best)
    assert_close((model(IDS), model.state_dict()), (then, best))
    with pytest.raises(ValueError, match=r"changed \['rows'\].*editing"):
        train(model, optimizer)
    optimizer.refresh()
    assert_close(model(IDS), last)


def test_a_cast_of_a_collection_is_refused_unless_it_is_the_modules(worker):
    model, optimizer = wrap(worker, Table())
    best = model.weight.to(copy=True)
    with torch.no_grad(), pytest.raises(ValueError, match="state_dict"):
        model.weight.copy_(best)
    train(model.bfloat16(), optimizer)
    assert model(IDS).dtype == torch.bfloat16


@pytest.mark.parametrize(
    ("draw", "init"),
    [
        (nn.init.kaiming_normal_, paceline.Normal(0.5)),
        (nn.init.kaiming_uniform_, paceline.Uniform(-(0.75**0.5), 0.75**0.5)),
    ],
)
def test_kaiming_draws_a_collections_rows_by_their_width(draw, init):
    draw(weight := Table(8).weight)
    assert type(weight.rows.init) is type(init)
    assert vars(weight.rows.init) == pytest.approx(vars(init))


@pytest.mark.parametrize(
    ("dims", "draw"),
    [
        ({"a": 8, "b": 4}, nn.init.kaiming_uniform_),
        ({"a": 8, "b": 4}, nn.init.kaiming_normal_),
        ({"a": 8}, nn.init.orthogonal_),
        ({"a": 8}, nn.init.xavier_normal_),
        ({"a": 8}, nn.init.xavier_uniform_),
        ({"a": 8}, lambda it: nn.init.kaiming_normal_(it, mode="fan_out")),
        ({"a": 8}, lambda it: nn.init.kaiming_uniform_(it, mode="fan_out")),
        ({"a": 8}, lambda it: nn.init.normal_(it, std=it.size(dim=0) ** -0.5)),
        ({"a": 8}, lambda it: nn.init.sparse_(it, 0.5)),
    ],
)
def test_an_init_that_needs_a_collections_shape_is_refused(dims, draw):
    with pytest.raises(ValueError, match=r"init=|values="):
        draw(pt.EmbeddingCollection(dims).weight)
